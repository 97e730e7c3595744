package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.RequestFrames;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Drives the page in headless Chromium, and leaves screenshots in the target directory. */
@Timeout(120)
class WebPageTest {
  private static final String MARKUP = "<img src=missing.png>";
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(30);

  @RegisterExtension static final ClusterExtension CLUSTER = ClusterExtension.createOpenCluster(3);

  private final TestClient client = CLUSTER.createClient(0);
  private ChromeDriver browser;
  @TempDir Path downloadDirectory;

  @BeforeEach
  void startBrowser() throws Exception {
    client.sendUpdate("CLEAR ALL");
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
    openPage();

    clickElement("#run");
    awaitText("#results", MARKUP);
    awaitText("#request-status", "at snapshot");
    awaitText("#user", "Not signed in");
    clickElement("#examples option:nth-child(3)");
    clickElement("#union-graph");
    clickElement("#run");
    awaitText("#results", "urn:Gene");
    clickElement("#analyze");
    awaitText("#plan", "?class");
    finishTest("editor");

    browser.findElement(By.linkText("urn:Gene")).click();
    awaitText("#results", "urn:tp53");
    assertThat(readText("#results")).contains("urn:g");
  }

  @Test
  void capsALargeResultAndDownloadsAllOfIt() throws Exception {
    String values =
        IntStream.range(0, 500).mapToObj(Integer::toString).collect(Collectors.joining(" "));
    openPage();

    runText(
        "SELECT * { VALUES ?a { "
            + values
            + " } VALUES ?b { "
            + values
            + " } BIND('=1+1' AS ?c) }");
    awaitText("#request-status", "first 1,000 rows");
    browser.executeCdpCommand(
        "Browser.setDownloadBehavior",
        Map.of("behavior", "allow", "downloadPath", downloadDirectory.toString()));
    browser.findElement(By.linkText("CSV")).click();

    Path file = downloadDirectory.resolve("result.csv");
    waitUntil(() -> Files.exists(file));
    assertThat(Files.readAllLines(file)).hasSize(250_001).last().asString().endsWith(",\"'=1+1\"");
    assertThat(
            (Long)
                browser.executeScript(
                    "return JSON.stringify([localStorage, sessionStorage]).length"))
        .isLessThan(10_000);
    finishTest("large-result");
    browser.navigate().refresh();
    awaitText("#editor", "VALUES");
    assertThat(readText("#results")).isEmpty();
  }

  @Test
  void showsTheEditorAfterTheDashboardAndAfterAReload() throws Exception {
    browser.get(client.url() + "/#dashboard");
    awaitText("#summary", "Settled");

    browser.findElement(By.linkText("Query")).click();
    awaitText("#editor", "SELECT");
    browser.navigate().refresh();
    awaitText("#editor", "SELECT");
    finishTest("reload");
  }

  @Test
  void hintsAtAnEmptyStoreAndReportsAnUpdate() throws Exception {
    openPage();
    awaitText("#store-hint", "The store is empty");
    runText("INSERT DATA {");
    awaitText("#request-error", "line 1");

    runText(
        "# A comment\nPREFIX select: <urn:> WITH select:g INSERT { <urn:s> <urn:p> 1 } WHERE {}");

    awaitText("#request-status", "Update committed at snapshot");
    assertThat(readText("#request-error")).isEmpty();
    awaitText("#store-hint", "named graphs");
    browser.findElement(By.linkText("Dashboard")).click();
    awaitText("#summary", "Statements\n1\n");
  }

  @Test
  void showsTermsExactlyAndSortsNumbersByValue() throws Exception {
    openPage();

    runText("SELECT ?v { VALUES ?v { 10 9 -1.5 2e0 100 } }");
    awaitText("#request-status", "5 rows");
    clickElement("#results th button");
    assertThat(readText("#results").replace("xsd:double", "").lines().skip(1).map(Double::valueOf))
        .containsExactly(-1.5, 2.0, 9.0, 10.0, 100.0);

    runText("CONSTRUCT { [] <http://example.org/?a=1&copy=2> 'a \"b\" &lt; \\\\n'@en } {}");
    awaitText("#results", "http://example.org/?a=1&copy=2");
    assertThat(readText("#results")).contains("_:", "a \"b\" &lt; \\n@en");

    runText("ASK {}");
    awaitText("#results", "true");
    finishTest("terms");
  }

  @Test
  void opensASharedLinkInAnOpenPageWithItsUnionSetting() throws Exception {
    openPage();
    setText("ASK { ?shared ?p 'a+b&c' }");
    clickElement("#union-graph");
    clickElement("#share");
    String link = browser.findElement(By.id("link")).getDomProperty("value");
    setText("ASK { ?other ?p ?o }");
    clickElement("#union-graph");

    browser.get(link);

    awaitText("#editor", "?shared ?p 'a+b&c'");
    assertThat(browser.findElement(By.id("union-graph")).isSelected()).isTrue();
    clickElement("#tabs button");
    awaitText("#editor", "?other");
  }

  @Test
  void keepsTheQueriesOfTwoWindowsApart() throws Exception {
    openPage();
    setText("ASK { ?first ?p ?o }");
    String firstWindow = browser.getWindowHandle();
    browser.switchTo().newWindow(WindowType.WINDOW);
    openPage();
    setText("ASK { ?second ?p ?o }");
    waitUntil(() -> browser.findElements(By.cssSelector("#tabs span")).size() == 2);

    browser.navigate().refresh();
    awaitText("#editor", "?second");
    browser.switchTo().window(firstWindow).navigate().refresh();
    awaitText("#editor", "?first");
  }

  @Test
  void keepsTheQueriesButNotTheResultsOfTheFirstRelease() throws Exception {
    browser.get(client.url() + "/health");
    browser.executeScript(
        "localStorage.yagui__config = JSON.stringify({val: {tabConfig: {a:"
            + " {name: 'Old', yasqe: {value: 'ASK { ?old }'}, yasr: {response: 'secret'}}}}})");

    openPage();

    awaitText("#editor", "?old");
    assertThat((String) browser.executeScript("return JSON.stringify(localStorage)"))
        .doesNotContain("secret");
  }

  @Test
  void endsTheQueryOnStopAndOnClosingItsPlan() throws Exception {
    openPage();

    runText(HttpInterfaceTest.ENDLESS_QUERY);
    waitUntil(this::isQueryRunning);
    clickElement("#stop");
    awaitText("#request-status", "Stopped.");
    waitUntil(() -> !isQueryRunning());

    clickElement("#analyze");
    waitUntil(this::isQueryRunning);
    clickElement("#close-plan");
    waitUntil(() -> !isQueryRunning());
    finishTest("stopped");
  }

  @Test
  void showsNoFiguresThatItCannotKnow() throws Exception {
    browser.get(client.url() + "/#dashboard");
    awaitText("#summary", "3 of 3");

    setLatency(60_000);
    awaitText("#dashboard-error", "does not answer");
    assertThat(readText("#summary")).doesNotContain("Settled", "3 of 3");
    setLatency(0);

    CLUSTER.getCluster().stopNode(1);
    CLUSTER.getCluster().stopNode(2);
    try {
      awaitText("#summary", "No leader");
      assertThat(readText("#dashboard-view")).doesNotContain("0 B");
    } finally {
      CLUSTER.getCluster().startNodes(1, 2);
    }
  }

  @Test
  void showsARowForEachLoad() throws Exception {
    for (long loaderId : new long[] {0xaaa, 0xbbb}) {
      for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
        ByteArrayOutputStream request = new ByteArrayOutputStream();
        RequestFrames.writeRequest(request, LoadMethods.OPEN_SESSION, loaderId);
        CLUSTER.createClient(nodeIndex).sendRequest("POST", "/load/open", request.toByteArray());
      }
    }

    browser.get(client.url() + "/#dashboard");

    awaitText("#loads", "bbb");
    assertThat(readText("#loads").lines()).hasSize(3);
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

  private void openPage() throws Exception {
    browser.get(client.url());
    awaitText("#tabs", "+");
  }

  private void setText(String text) {
    browser.executeScript(
        "document.querySelector('.CodeMirror').CodeMirror.setValue(arguments[0])", text);
  }

  private void runText(String text) {
    setText(text);
    clickElement("#run");
  }

  private void setLatency(int millis) {
    browser.executeCdpCommand("Network.enable", Map.of());
    browser.executeCdpCommand(
        "Network.emulateNetworkConditions",
        Map.of(
            "offline", false, "latency", millis, "downloadThroughput", -1, "uploadThroughput", -1));
  }

  private boolean isQueryRunning() throws Exception {
    return client.sendRequest("GET", "/status").body().contains("SELECT (SUM");
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(50);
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
