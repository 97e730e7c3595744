package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Drives the page in headless Chromium, and leaves screenshots in the target directory. */
abstract class BrowserTestBase {
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(30);

  ChromeDriver browser;

  @BeforeEach
  void startBrowser() throws Exception {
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
    // Each secured test cluster has a certificate authority of its own.
    options.setAcceptInsecureCerts(true);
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

  void pressKey(CharSequence key, Keys... modifiers) {
    Actions actions = new Actions(browser);
    List.of(modifiers).forEach(actions::keyDown);
    actions.sendKeys(key);
    List.of(modifiers).forEach(actions::keyUp);
    actions.perform();
  }

  String readEditorText() {
    return String.valueOf(
        browser.executeScript(
            "return document.querySelector('.CodeMirror').CodeMirror.getValue()"));
  }

  void setText(String text) {
    browser.executeScript(
        "document.querySelector('.CodeMirror').CodeMirror.setValue(arguments[0])", text);
  }

  void runText(String text) {
    setText(text);
    clickElement("#run");
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(50);
    }
  }

  void clickElement(String selector) {
    browser.findElement(By.cssSelector(selector)).click();
  }

  void awaitText(String selector, String expectedText) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PAGE_TIMEOUT.toNanos();
    while (!readText(selector).contains(expectedText) && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(50);
    }
    assertThat(readText(selector)).contains(expectedText);
  }

  String readText(String selector) {
    return browser.findElement(By.cssSelector(selector)).getText();
  }

  /** A script error, a rendered image and a blocked request to another host are all logged. */
  void finishTest(String screenshotName) throws IOException {
    Files.write(
        Path.of("target", screenshotName + ".png"), browser.getScreenshotAs(OutputType.BYTES));
    assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
        .extracting(LogEntry::getMessage)
        .isEmpty();
  }
}
