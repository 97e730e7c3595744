package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.NoAlertPresentException;
import org.openqa.selenium.WindowType;

/** An update commits once for each time that its user means it, and the page shows its outcome. */
@Timeout(120)
class WebPageUpdateTest extends BrowserTestBase {
  private static final String ADD_ENTRY = "INSERT DATA { <urn:x> <urn:entry> [] }";
  private static final String HELD_RESPONSE =
      "await new Promise((resolve) => (window.releaseResponse = resolve))";
  private static final String LOST_RESPONSE = "return new Response('No majority', { status: 503 })";

  @RegisterExtension static final ClusterExtension CLUSTER = ClusterExtension.createOpenCluster(1);

  private final TestClient client = CLUSTER.createClient(0);

  @BeforeEach
  void openPage() throws Exception {
    client.sendUpdate("CLEAR ALL");
    browser.get(client.url());
    awaitText("#tabs", "+");
  }

  @Test
  void listsACommitWithItsMessageAndUndoesIt() throws Exception {
    String message = "<img src=x> 50% é";
    browser.findElement(By.cssSelector("#commit-message")).sendKeys(message);
    runText("INSERT DATA { <urn:undone> <urn:p> 1, 2 }");
    awaitText("#request-status", "Update committed");
    assertThat(browser.findElement(By.cssSelector("#commit-message")).getDomProperty("value"))
        .isEmpty();
    browser.get(client.url() + "#resource=urn:undone");
    awaitText("#resource-history", message);

    browser.findElement(By.linkText("List or undo the commits")).click();
    awaitText("#commit-table", "(anonymous) 2 0 " + message);
    clickElement("#commit-table button");
    browser.switchTo().alert().accept();

    awaitText("#commit-table", "(anonymous) 0 2 Undo commit");
    assertThat(client.sendRequest("GET", "/export").body()).isEmpty();
    finishTest("commits");
  }

  @Test
  void previewsPublishesAndAbortsHeldLoads() throws Exception {
    long publishedId = HeldLoadTest.holdLoad(client, "<urn:s> <urn:p> \"published\" <urn:g> .\n");
    long abortedId = HeldLoadTest.holdLoad(client, "<urn:s> <urn:p> \"aborted\" <urn:h> .\n");
    browser.get(client.url() + "#commits");
    awaitText("#held-table", abortedId + " (anonymous)");
    clickElement("#held-table a");
    awaitText("#tabs", "Shared query");
    clickElement("#run");
    awaitText("#request-status", "in a preview of load " + publishedId);
    assertThat(readText("#results")).contains("published").doesNotContain("aborted");

    browser.findElement(By.linkText("Commits")).click();
    clickElement("[aria-label='Abort load %d']".formatted(abortedId));
    browser.switchTo().alert().accept();
    awaitText("#commit-status", "is aborted");
    waitUntil(() -> !readText("#held-table").contains(abortedId + " (anonymous)"));
    clickElement("[aria-label='Publish load %d']".formatted(publishedId));
    waitUntil(this::hasAlert);
    assertThat(browser.switchTo().alert().getText()).contains("adds 1 and retracts 0");
    browser.switchTo().alert().accept();

    awaitText("#commit-status", "is published as commit");
    assertThat(client.sendRequest("GET", "/export").body())
        .contains("published")
        .doesNotContain("aborted");
    finishTest("held-loads");
  }

  private boolean hasAlert() {
    try {
      return browser.switchTo().alert() != null;
    } catch (NoAlertPresentException _) {
      return false;
    }
  }

  @Test
  void aSecondWindowKeepsTheKeyAfterTheFirstHasLearnedTheOutcome() throws Exception {
    runAndIntercept(ADD_ENTRY, HELD_RESPONSE);
    String firstWindow = openWindow();
    String secondWindow = browser.getWindowHandle();
    awaitText("#request-error", "at most once");
    browser.switchTo().window(firstWindow);
    browser.executeScript("releaseResponse()");
    awaitText("#request-status", "Update committed");
    browser.switchTo().window(secondWindow);

    clickElement("#run");

    awaitText("#request-status", "by the earlier run; this run changed nothing");
    assertThat(countEntries()).isEqualTo(1);
  }

  @Test
  void theFirstWindowKeepsTheKeyAfterARetryInTheSecond() throws Exception {
    runAndIntercept(ADD_ENTRY, LOST_RESPONSE);
    awaitText("#request-error", "No majority. The update may or may not");
    String firstWindow = openWindow();
    clickElement("#run");
    awaitText("#request-status", "Update committed");
    browser.switchTo().window(firstWindow);

    clickElement("#run");

    awaitText("#request-status", "Update committed");
    assertThat(countEntries()).isEqualTo(1);
  }

  @Test
  void showsTheOutcomeAfterAReloadAndAsksBeforeASecondCommit() throws Exception {
    runText(ADD_ENTRY);
    awaitText("#request-status", "Update committed");

    browser.navigate().refresh();

    awaitText("#tabs", "+");
    awaitText("#request-status", "was committed at snapshot");
    clickElement("#run");
    findQuestion("second commit").dismiss();
    awaitText("#request-status", "Not run");
    assertThat(countEntries()).isEqualTo(1);
    clickElement("#run");
    findQuestion("second commit").accept();
    awaitText("#request-status", "Update committed");
    assertThat(countEntries()).isEqualTo(2);
  }

  @Test
  void asksWhetherARunAfterAnotherUpdateIsARetry() throws Exception {
    runAndIntercept(ADD_ENTRY, LOST_RESPONSE);
    awaitText("#request-error", "may or may not");
    runText("CLEAR ALL");
    awaitText("#request-status", "Update committed");

    runText(ADD_ENTRY);

    findQuestion("Retry that run?").accept();
    awaitText("#request-status", "this run changed nothing");
    clickElement("#run");
    waitUntil(() -> countEntries() == 1);
  }

  @Test
  void asksAfterARetryWithOtherWhiteSpace() throws Exception {
    runAndIntercept(ADD_ENTRY, LOST_RESPONSE);
    awaitText("#request-error", "may or may not");
    runText(ADD_ENTRY + "\n");
    awaitText("#request-error", "already processed");

    clickElement("#run");

    findQuestion("second commit").dismiss();
    assertThat(countEntries()).isEqualTo(1);
  }

  @Test
  void commitsOnceForTwoQuickKeyPresses() throws Exception {
    setText(ADD_ENTRY);
    clickElement(".CodeMirror");
    // The page's clock stands still, so both presses are close however slow the test is.
    browser.executeScript("const now = performance.now(); performance.now = () => now");

    for (int press = 0; press < 2; press++) {
      pressKey(Keys.ENTER, Keys.CONTROL);
      awaitText("#request-status", "Update committed");
    }

    assertThat(countEntries()).isEqualTo(1);
  }

  @Test
  void claimsNoSingleCommitAfterTheKeyHasExpired() throws Exception {
    browser.executeScript(
        "const send = fetch; window.fetch = async () => { window.fetch = send; throw new TypeError(); }");
    runText(ADD_ENTRY);
    awaitText("#request-error", "may or may not");
    browser.executeScript("const now = Date.now; Date.now = () => now() + 3_600_000");

    clickElement("#run");
    findQuestion("has expired").accept();

    awaitText("#request-status", "The earlier run may also have been committed");
  }

  @Test
  void showsNoOutcomeOfAnotherCluster() throws Exception {
    runText(ADD_ENTRY);
    awaitText("#request-status", "Update committed");
    browser.executeScript(
        """
        const key = Object.keys(localStorage).find((each) => each.startsWith("nunatak.update."));
        localStorage[key] = JSON.stringify({ ...JSON.parse(localStorage[key]), clusterId: "1" });\
        """);

    browser.navigate().refresh();

    awaitText("#editor", "urn:entry");
    assertThat(readText("#request-status")).isEmpty();
  }

  @Test
  void aLinkToACollectedSnapshotShowsTheCurrentStatements() throws Exception {
    client.sendUpdate("INSERT DATA { <urn:x> <urn:status> 'current' }");
    browser.executeScript(
        """
        const send = fetch;
        window.fetch = async (path, options) =>
          path.includes("resource?") && path.includes("snapshot=") ? new Response("collected", { status: 410 }) : send(path, options);
        location.hash = "resource=urn:x&snapshot=1";\
        """);

    awaitText("#resource-subject", "current");
    awaitText("#resource-history", "Added");
    assertThat(readText("#resource-view")).contains("no longer kept").doesNotContain("Try again");
  }

  @Test
  void aLinkKeepsTheSnapshotOfItsResult() throws Exception {
    client.sendUpdate("INSERT DATA { <urn:x> <urn:status> 'old' }");
    runText("SELECT ?s { ?s ?p ?o }");
    awaitText("#results", "urn:x");
    client.sendUpdate("CLEAR ALL");

    browser.findElement(By.linkText("urn:x")).click();

    awaitText("#resource-snapshot-note", "At snapshot");
    awaitText("#resource-subject", "old");
  }

  @Test
  void marksTheOutcomeOfAnotherTextOrSnapshot() throws Exception {
    runText(ADD_ENTRY);
    awaitText("#request-status", "Update committed");
    assertThat(readText("#outcome")).doesNotContain("Outdated");
    setText("ASK {}");
    assertThat(readText("#outcome")).contains("Outdated");

    clickElement("#run");
    awaitText("#results", "true");
    assertThat(readText("#outcome")).doesNotContain("Outdated");
    browser.findElement(By.id("query-snapshot")).sendKeys("1");
    assertThat(readText("#outcome")).contains("Outdated");
  }

  @Test
  void aTabKeepsItsOutcomeIfAnotherWindowChangesItsSettings() throws Exception {
    runAndIntercept(ADD_ENTRY, HELD_RESPONSE);
    String firstWindow = openWindow();
    String secondWindow = browser.getWindowHandle();
    browser.switchTo().window(firstWindow);
    clickElement("#tabs > button");
    browser.executeScript("addEventListener('storage', () => (document.title = 'changed'))");
    browser.switchTo().window(secondWindow);
    clickElement("#inference");
    browser.switchTo().window(firstWindow);
    waitUntil(() -> "changed".equals(browser.getTitle()));

    browser.executeScript("releaseResponse()");
    clickElement("#tabs span button");

    awaitText("#request-status", "Update committed");
  }

  @Test
  void saysThatAnUpdateHasNoPlan() throws Exception {
    setText(ADD_ENTRY);
    clickElement("#explain");
    awaitText("#plan", "An update has no plan");
    assertThat(countEntries()).isZero();
  }

  /** Commits {@code text}, and runs {@code responseScript} before the page gets the response. */
  private void runAndIntercept(String text, String responseScript) throws Exception {
    browser.executeScript(
        """
        const send = fetch;
        window.fetch = async (path, options) => {
          if (!options?.body?.has("update")) return send(path, options);
          window.fetch = send;
          const response = await send(path, options);
          document.title = "intercepted";
          %s;
          return response;
        };\
        """
            .formatted(responseScript));
    runText(text);
    waitUntil(() -> "intercepted".equals(browser.getTitle()));
  }

  /** Switches to a new window, and returns the handle of the previous one. */
  private String openWindow() throws Exception {
    String previousWindow = browser.getWindowHandle();
    browser.switchTo().newWindow(WindowType.WINDOW).get(client.url());
    awaitText("#tabs", "+");
    return previousWindow;
  }

  private Alert findQuestion(String expectedText) {
    Alert question = browser.switchTo().alert();
    assertThat(question.getText()).contains(expectedText);
    return question;
  }

  private long countEntries() throws Exception {
    return client
            .sendQuery("SELECT ?o { <urn:x> <urn:entry> ?o }", "format=csv")
            .body()
            .lines()
            .count()
        - 1;
  }
}
