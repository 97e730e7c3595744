package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Drives the page in headless Chromium, and leaves screenshots in the target directory. */
@Timeout(300)
class WebPageTest {
  private static final String MARKUP = "<img src=missing.png>";
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(30);

  @RegisterExtension static final ClusterExtension CLUSTER = ClusterExtension.createOpenCluster(1);

  private final TestClient client = CLUSTER.createClient(0);
  private ChromeDriver browser;

  @BeforeEach
  void startBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(Programs.requireExecutable("chromium").toFile())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--disable-dev-shm-usage",
                "--window-size=1280,1100");
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Programs.requireExecutable("chromedriver").toFile())
                .build(),
            options);
  }

  @AfterEach
  void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void runsExamplesAndShowsPlans() throws Exception {
    client.sendUpdate(
        "INSERT DATA { <urn:egfr> a <urn:Protein>; <urn:label> '"
            + MARKUP
            + "' . GRAPH <urn:g> { <urn:tp53> a <urn:Gene> } }");
    browser.get(client.url());

    clickElement(".tabPanel.active .yasqe_queryButton");
    awaitText(".tabPanel.active .yasr_results", MARKUP);
    clickElement("#examples option:nth-child(3)");
    clickElement("#union-graph");
    clickElement(".tabPanel.active .yasqe_queryButton");
    awaitText(".tabPanel.active .yasr_results", "urn:Gene");
    clickElement("#analyze");
    awaitText("#plan", "?class");

    finishTest("editor");
  }

  @Test
  void showsTheClusterAndCancelsAQuery() throws Exception {
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      var response =
          executor.submit(() ->
              client.sendQuery(
                  "# " + MARKUP + "\n" + HttpInterfaceTest.ENDLESS_QUERY, "timeout=120"));
      browser.get(client.url() + "/#dashboard");

      awaitText("#nodes", "leader");
      awaitText("#ranges", "LEXICON");
      awaitText("#requests", MARKUP);
      finishTest("dashboard");
      browser.executeScript("document.querySelector('#requests button').click()");

      assertThat(response.get().body()).contains("cancelled");
    }
  }

  private void clickElement(String selector) {
    browser.findElement(By.cssSelector(selector)).click();
  }

  private void awaitText(String selector, String expectedText) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PAGE_TIMEOUT.toNanos();
    while (!readText(selector).contains(expectedText) && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(50);
    }
    assertThat(readText(selector)).contains(expectedText);
  }

  private String readText(String selector) {
    return browser.findElement(By.cssSelector(selector)).getText();
  }

  /** A script error, a rendered image and a blocked request to another host are all logged. */
  private void finishTest(String screenshotName) throws IOException {
    Files.write(
        Path.of("target", screenshotName + ".png"), browser.getScreenshotAs(OutputType.BYTES));
    assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
        .extracting(LogEntry::getMessage)
        .isEmpty();
  }
}
