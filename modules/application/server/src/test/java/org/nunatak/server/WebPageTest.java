package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.RequestFrames;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.interactions.Actions;

/** The page of a cluster without credentials. */
@Timeout(120)
class WebPageTest extends BrowserTestBase {
  private static final String MARKUP = "<img src=missing.png>";
  private static final String INCREMENT =
      "DELETE { <urn:c> <urn:v> ?v } INSERT { <urn:c> <urn:v> ?w } WHERE { <urn:c> <urn:v> ?v BIND(?v + 1 AS ?w) }";
  private static final String LOST_RESPONSE = "throw new TypeError('Failed to fetch')";
  private static final int CONTROL_MODIFIER = 2;

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createOpenCluster(3).withSetting("retention", "48h");

  private final TestClient client = CLUSTER.createClient(0);
  @TempDir Path downloadDirectory;

  @BeforeEach
  void clearStore() throws Exception {
    client.sendUpdate("CLEAR ALL");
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
    clickElement("#inference");
    clickElement("#analyze");
    awaitText("#plan", "(all graphs)");
    clickElement("#inference");
    finishTest("editor");

    browser.findElement(By.linkText("urn:Gene")).click();
    awaitText("#resource-object", "urn:tp53");
    assertThat(readText("#resource-object")).contains("urn:g");
  }

  @Test
  void createsQueriesAndDropsANamedSnapshot() throws Exception {
    client.sendUpdate("INSERT DATA { <urn:s> <urn:p> <urn:old> }");
    openPage();
    browser.findElement(By.linkText("Snapshots")).click();
    awaitText("#snapshot-table", "None");
    browser.findElement(By.id("new-snapshot-name")).sendKeys("paper", Keys.ENTER);
    awaitText("#snapshot-table", "paper");
    client.sendUpdate("CLEAR ALL");

    browser.findElement(By.linkText("paper")).click();
    awaitText("#tabs", "Shared query");
    clickElement("#run");
    awaitText("#results", "urn:old");
    browser.findElement(By.linkText("urn:s")).click();
    awaitText("#resource-subject", "urn:old");
    browser.navigate().back();
    awaitText("#results", "urn:old");
    runText("CLEAR ALL");
    awaitText("#request-error", "Clear the Snapshot field");

    browser.findElement(By.linkText("Snapshots")).click();
    awaitText("#snapshot-table", "until now");
    finishTest("snapshots");
    browser.executeScript(
        "window.confirm = () => true; document.querySelector('#snapshot-table button').click()");
    awaitText("#snapshot-table", "None");
  }

  @Test
  void capsALargeResultAndDownloadsAllOfIt() throws Exception {
    String values = joinNumbers(500, "%d");
    openPage();

    runText(
        "SELECT * { VALUES ?a { "
            + values
            + " } VALUES ?b { "
            + values
            + " } BIND('=1+1' AS ?c) }");
    awaitText("#request-status", "first 1,000 rows");

    assertThat(downloadCsv()).hasSize(250_001).last().asString().endsWith(",\"'=1+1\"");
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
        "# A\u2028comment\nPREFIX# Another\nselect: <urn:> WITH select:g INSERT { <urn:s> <urn:p> 1 } WHERE {}");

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
    sortFirstColumn();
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
  void opensASharedLinkInAnOpenPageWithItsSettings() throws Exception {
    openPage();
    setText("ASK { ?shared ?p 'a+b&c' }");
    clickElement("#inference");
    clickElement("#union-graph");
    clickElement("#share");
    String link = browser.findElement(By.id("link")).getDomProperty("value");
    setText("ASK { ?other ?p ?o }");
    clickElement("#inference");
    clickElement("#union-graph");

    browser.get(link);

    awaitText("#editor", "?shared ?p 'a+b&c'");
    assertThat(browser.findElement(By.id("union-graph")).isSelected()).isTrue();
    assertThat(browser.findElement(By.id("inference")).isSelected()).isTrue();
    clickElement("#tabs button");
    awaitText("#editor", "?other");
    assertThat(browser.findElement(By.id("inference")).isSelected()).isFalse();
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
    assertThat(browser.findElements(By.cssSelector("#loads tr"))).hasSize(3);
    assertThat(readText("#loads")).contains("(anonymous)");
    browser.findElement(By.cssSelector("[aria-label='Cancel aaa']")).sendKeys(Keys.ENTER);
    browser.switchTo().alert().accept();
    awaitText("#loads", "aaa (anonymous) cancelled");
    awaitText("#loads", "bbb (anonymous) disconnected");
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

  @Test
  void commitsOnceForADoubleClickOrAHeldKey() throws Exception {
    client.sendUpdate("INSERT DATA { <urn:c> <urn:v> 0 }");
    openPage();
    setText(INCREMENT);

    sendClick("#run", 1);
    awaitText("#request-status", "Update committed");
    sendClick("#run", 2);
    awaitText("#request-status", "Update committed");
    assertThat(readCounter()).isEqualTo("1");

    clickElement(".CodeMirror");
    for (boolean isRepeat : List.of(false, true, true)) {
      browser.executeCdpCommand(
          "Input.dispatchKeyEvent",
          Map.of(
              "type",
              "rawKeyDown",
              "key",
              "Enter",
              "windowsVirtualKeyCode",
              13,
              "modifiers",
              CONTROL_MODIFIER,
              "autoRepeat",
              isRepeat));
      awaitText("#request-status", "Update committed");
    }
    assertThat(readCounter()).isEqualTo("2");
  }

  @Test
  void commitsOnceIfAResponseIsLost() throws Exception {
    client.sendUpdate("INSERT DATA { <urn:c> <urn:v> 0 }");
    openPage();
    // The browser repeats the first update by itself, and that response is lost too.
    browser.executeScript(
        """
        const send = fetch;
        window.fetch = async (path, options) => {
          if (!options?.body?.has("update")) return send(path, options);
          window.fetch = send;
          await send(path, options);
          await send(path, options);
          return new Response("No leader.", { status: 503 });
        };\
        """);

    runText(INCREMENT);
    awaitText("#request-error", "may or may not have been committed");
    clickElement("#run");
    awaitText("#request-status", "Update committed");
    assertThat(readCounter()).isEqualTo("1");
    clickElement("#run");
    awaitText("#request-status", "Update committed");
    assertThat(readCounter()).isEqualTo("2");
  }

  @Test
  void completesAVariableOnlyOnRequest() throws Exception {
    openPage();
    setText("");
    clickElement(".CodeMirror");

    new Actions(browser).sendKeys("SELECT ?paper {", Keys.ENTER, "?paper a ?p").perform();
    awaitText("#editor", "a ?p");
    new Actions(browser).pause(300).sendKeys(Keys.ENTER, "FILTER(?pa").perform();
    new Actions(browser).keyDown(Keys.CONTROL).sendKeys(" ").keyUp(Keys.CONTROL).perform();
    waitUntil(() -> !browser.findElements(By.className("CodeMirror-hint")).isEmpty());
    new Actions(browser).sendKeys(Keys.ENTER).perform();

    awaitText("#editor", "FILTER(?paper");
    assertThat(readText("#editor")).contains("a ?p\n");
  }

  @Test
  void showsTheOwnStatementsOfAnIriFirstAndSaysThatThereAreMore() throws Exception {
    client.sendUpdate(
        "INSERT { ?s <urn:cites> <urn:hub> . GRAPH <urn:g> { <urn:hub> <urn:label> 'own' } } WHERE { VALUES ?n { %s } BIND(IRI(CONCAT('urn:s', STR(?n))) AS ?s) }"
            .formatted(joinNumbers(1500, "%d")));
    openPage();
    runText("SELECT (<urn:hub> AS ?iri) {}");
    awaitText("#results", "urn:hub");

    browser.findElement(By.linkText("urn:hub")).click();

    awaitText("#resource-subject", "own");
    awaitRowCount("#resource-object", 100);
    clickElement("#resource-object button");
    awaitRowCount("#resource-object", 1000);
    awaitText("#resource-object p", "1,000 statements of more");
    clickElement("#resource-object p a");
    awaitText("#tabs", "Shared query");
    clickElement("#run");
    awaitText("#request-status", "first 1,000 rows of more");
    assertThat(downloadCsv()).hasSize(1501);
  }

  @Test
  void sortsAColumnAsOrderByDoes() throws Exception {
    List<String> expected =
        List.of(
            "9007199254740992.5",
            "9007199254740993",
            "2020-01-01T10:00:00+05:00",
            "2020-01-01T06:00:00Z",
            "2020-01-01T06:00:00.25Z",
            "2020-01-01T06:00:00.5Z");
    openPage();
    runText(
        expected.reversed().stream()
            .map(value ->
                value.contains("T")
                    ? "'" + value + "'^^<http://www.w3.org/2001/XMLSchema#dateTime>"
                    : value)
            .collect(Collectors.joining(" ", "SELECT ?v { VALUES ?v { ", " } }")));
    awaitText("#request-status", "6 rows");

    sortFirstColumn();

    assertThat(readText("#results").replaceAll("xsd:\\w+", "").lines().skip(1))
        .containsExactlyElementsOf(expected);
  }

  @Test
  void showsNoLinkOrPlanOfAnEarlierText() throws Exception {
    openPage();
    clickElement("#share");
    clickElement("#explain");
    awaitText("#plan", "Scan");

    runText("ASK {}");

    awaitText("#results", "true");
    assertThat(browser.findElement(By.id("link")).isDisplayed()).isFalse();
    assertThat(readText("#plan")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"#stop", "#tabs [aria-label^=Close]"})
  void endsTheQueryOfAPlan(String button) throws Exception {
    openPage();
    setText(HttpInterfaceTest.ENDLESS_QUERY);
    clickElement("#analyze");
    waitUntil(this::isQueryRunning);

    clickElement(button);

    assertThat(readText("#plan")).isEmpty();
    waitUntil(() -> !isQueryRunning());
  }

  @Test
  void downloadsTheResultOfALongQuery() throws Exception {
    openPage();
    runText(
        "SELECT * { VALUES ?v { %s } }"
            .formatted(joinNumbers(5000, "<http://example.org/a/long/path/to/the/resource/%d>")));
    awaitText("#request-status", "first 1,000 rows");

    assertThat(downloadCsv()).hasSize(5001);
  }

  @Test
  void showsStatementsWithUnicodeSpacesInIris() throws Exception {
    openPage();

    runText("CONSTRUCT { <urn:a\u00a0b> <urn:c\u3000d> 1 } {}");

    awaitText("#request-status", "1 statement");
  }

  @Test
  void warnsOfTextAndOutcomesThatATabLoses() throws Exception {
    openPage();
    browser.executeScript("localStorage.filler = 'x'.repeat(5_200_000)");
    setText("# padding\n".repeat(10_000));
    awaitText("#storage-warning", "cannot store");

    clickElement("#tabs > button");
    runText("INSERT { <urn:s> <urn:p> 1 } WHERE { " + HttpInterfaceTest.ENDLESS_QUERY + " }");
    waitUntil(this::isQueryRunning);
    sendClick("#tabs span:nth-child(2) [aria-label^=Close]", 1);
    awaitText("#closed-tab-warning", "may or may not have been committed");
    sendClick("#tabs [aria-label^=Close]", 2);
    assertThat(readText("#editor")).contains("# padding");
  }

  @Test
  void showsTheSnapshotOfAnOldCountAndTheCurrentRateOfALoad() throws Exception {
    openPage();
    // A load has read 5,000 statements, and has stalled.
    browser.executeScript(
        """
        const send = fetch;
        window.fetch = async (path, options) => {
          const response = await send(path, options);
          if (!path.startsWith("status")) return response;
          const loads = [{ id: "a", phase: "parsing", statementCount: 5000, elapsedMillis: performance.now() }];
          return Response.json({ ...(await response.json()), loads });
        };\
        """);
    browser.findElement(By.linkText("Dashboard")).click();
    awaitText("#summary", "Statements\n0\n");

    client.sendUpdate("INSERT DATA { <urn:s> <urn:p> 1 }");

    awaitText("#summary", "at snapshot");
    awaitText("#loads", "5,000 0 ");
  }

  @Test
  void formattingAndIndentationLeaveLiteralsUnchanged() throws Exception {
    String literal = "'''a { b . c ; # d\n    indented \\''' \n\n  \n\tlast'''";
    openPage();
    setText(
        "PREFIX u: <urn:#'> # it's\nINSERT DATA {u:s u:a\\'b 1.5, \"x  . {\" ; u:p "
            + literal
            + "}");
    clickElement(".CodeMirror");

    pressKey("a", Keys.CONTROL);
    pressKey(Keys.TAB);
    pressKey(Keys.TAB, Keys.SHIFT);
    pressKey("f", Keys.CONTROL, Keys.SHIFT);

    assertThat(readEditorText())
        .isEqualTo(
            "PREFIX u: <urn:#'> # it's\nINSERT DATA {\n  u:s u:a\\'b 1.5, \"x  . {\" ;\n    u:p "
                + literal
                + "\n}");
    clickElement("#run");
    awaitText("#request-status", "Update committed");
    finishTest("formatting");
  }

  @Test
  void formattingRecognizesIrisOutsideTheStandardGrammar() throws Exception {
    String triple = "<http://example.org/gi|4507#gene> <urn:note> '''first\n      second   line'''";
    openPage();

    assertThat(formatText("INSERT DATA {" + triple + "}"))
        .isEqualTo("INSERT DATA {\n  " + triple + "\n}");
    for (String ambiguousText :
        List.of(
            "ASK {<urn:a|b#c> ?p '''first\n      second'''}",
            "ASK {FILTER(?a<rdf:nil||?b='>   text')}")) {
      assertThat(formatText(ambiguousText)).isEqualTo(ambiguousText);
    }
    finishTest("formatting-iris");
  }

  private String formatText(String text) {
    setText(text);
    clickElement(".CodeMirror");
    pressKey("f", Keys.CONTROL, Keys.SHIFT);
    return readEditorText();
  }

  @Test
  void typingIndentsOnlyOutsideLiterals() throws Exception {
    openPage();
    setText("");
    clickElement(".CodeMirror");

    new Actions(browser).sendKeys("ASK {\n?s ?p '''a\n   f(x) [y] {z}\nb''' .\n}").perform();

    assertThat(readEditorText()).isEqualTo("ASK {\n  ?s ?p '''a\n   f(x) [y] {z}\nb''' .\n}");
  }

  @ParameterizedTest
  @ValueSource(strings = {LOST_RESPONSE, "return new Promise(() => {})"})
  void keepsTheKeyOfAnUnknownOutcomeAcrossAReload(String responseScript) throws Exception {
    runIncrementWithoutResponse(responseScript);

    browser.navigate().refresh();

    awaitText("#request-error", "may or may not have been committed");
    clickElement("#run");
    awaitText("#request-status", "Update committed");
    assertThat(readCounter()).isEqualTo("1");
    clickElement("#run");
    awaitText("#request-status", "Update committed");
    assertThat(readCounter()).isEqualTo("2");
  }

  @Test
  void keepsTheKeyOfAnUnknownOutcomeAfterAQueryInAnotherTabAndAfterFormatting() throws Exception {
    runIncrementWithoutResponse(LOST_RESPONSE);
    awaitText("#request-error", "may or may not have been committed");
    runText("ASK {}");
    awaitText("#results", "true");
    clickElement("#tabs [aria-label^=Close]");

    runText(INCREMENT.replace("{ ", "{\n  "));
    browser.switchTo().alert().accept();

    awaitText("#request-error", "already processed");
    assertThat(readCounter()).isEqualTo("1");
  }

  @Test
  void asksBeforeARetryAfterTheKeyLifetime() throws Exception {
    runIncrementWithoutResponse(LOST_RESPONSE);
    awaitText("#request-error", "may or may not have been committed");
    browser.executeScript("const now = Date.now(); Date.now = () => now + 86_400_000");

    clickElement("#run");

    assertThat(browser.switchTo().alert().getText()).contains("second commit");
    browser.switchTo().alert().dismiss();
    awaitText("#request-status", "Not run");
  }

  @Test
  void cancelsOnlyTheRequestUnderThePointer() throws Exception {
    openDashboardWithRequests();
    Rectangle bounds = findViewportBounds("#requests button");
    sendMouseEvent("mouseMoved", bounds, 0);

    // A refresh during the click reorders the requests, and adds rows above their table.
    sendMouseEvent("mousePressed", bounds, 1);
    browser.executeScript("requestIds.unshift('third'); loadIds.push('a', 'b', 'c')");
    awaitText("#requests", "third");
    sendMouseEvent("mouseReleased", bounds, 1);
    awaitText("#requests", "Cancelled");
    browser.executeScript("requestIds.push('fourth')");
    awaitText("#requests", "fourth");
    for (int clickCount : List.of(2, 1)) {
      sendMouseEvent("mousePressed", bounds, clickCount);
      sendMouseEvent("mouseReleased", bounds, clickCount);
    }

    assertThat(browser.executeScript("return cancelledIds")).isEqualTo(List.of("first"));
    assertThat(findViewportBounds("#requests button")).isEqualTo(bounds);
    finishTest("cancel");
    sendMouseEvent("mouseMoved", findViewportBounds("#nodes"), 0);
    waitUntil(() -> !readText("#requests").contains("first"));
  }

  @Test
  void showsARefusedCancellationInItsRow() throws Exception {
    openDashboardWithRequests();

    clickElement("#requests tr:nth-child(3) button");
    browser.executeScript("requestIds.push('third')");
    awaitText("#requests", "third");

    assertThat(readText("#requests tr:nth-child(3)")).contains("second", "Not cancelled: Refused.");
  }

  @Test
  void followsAPredicateOrAGraphAndGoesBack() throws Exception {
    client.sendUpdate("INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> 'value' } }");
    openPage();
    runText("SELECT ?p ?g { GRAPH ?g { ?s ?p ?o } }");

    for (String iri : List.of("urn:p", "urn:g")) {
      awaitText("#results", "urn:p urn:g");
      browser.findElement(By.id("results")).findElement(By.linkText(iri)).click();
      awaitText("#resource-content", "value");
      browser.navigate().back();
    }
    finishTest("back");
  }

  @Test
  void keepsTheUndoHistoryOfATabAndReopensAClosedOne() throws Exception {
    openPage();
    setText("ASK { ?first }");
    setText("ASK { ?second }");
    clickElement("#tabs > button");
    setText("ASK { ?closed }");
    clickElement("#tabs [aria-current] [aria-label^=Close]");

    clickElement(".CodeMirror");
    pressKey("z", Keys.CONTROL);
    assertThat(readEditorText()).isEqualTo("ASK { ?first }");
    clickElement("#reopen");
    assertThat(readEditorText()).isEqualTo("ASK { ?closed }");
  }

  @Test
  void explainsAPartialSortAnUnknownWordAndAFailureWithoutAMessage() throws Exception {
    openPage();
    awaitText("#store-hint", "--endpoint " + client.url() + " FILE");
    runText("SELECT ?v { VALUES ?v { '' %s } }".formatted(joinNumbers(1000, "%d")));
    awaitText("#request-status", "first 1,000 rows");
    sortFirstColumn();
    awaitText("#sort-warning", "Only the rows shown");
    assertThat(downloadCsv()).hasSize(1002).contains("\"\"").doesNotContain("");

    runText("SELCT * {}");
    awaitText("#request-error", "SELCT is neither a keyword");
    browser.executeScript("window.fetch = async () => new Response('', { status: 502 })");
    clickElement("#run");
    awaitText("#request-error", "status 502");
    browser.executeScript("window.fetch = async () => { " + LOST_RESPONSE + " }");
    clickElement("#run");
    awaitText("#request-error", "the node is down");
  }

  @Test
  void showsARunningQueryWithoutItsPrefixes() throws Exception {
    openPage();
    runText(joinNumbers(50, "PREFIX p%d: <http://example.org/>") + HttpInterfaceTest.ENDLESS_QUERY);

    browser.findElement(By.linkText("Dashboard")).click();

    awaitText("#requests", "SELECT (SUM");
  }

  @Test
  void asksForCredentialsAgainOnlyOnRequest() throws Exception {
    openPage();
    browser.executeScript(
        "window.send = fetch; window.fetch = async () => new Response('Who?', { status: 401 })");
    browser.findElement(By.linkText("Dashboard")).click();
    awaitText("#dashboard-error", "Who?");
    browser.executeScript("window.fetch = send");

    // This timer expires after the page's next refresh is due.
    browser.executeAsyncScript("setTimeout(arguments[0], 2500)");
    assertThat(readText("#dashboard-error")).contains("Who?");
    clickElement("#sign-in");
    awaitText("#summary", "3 of 3");
  }

  @Test
  void hidesTheClusterFiguresThatARestrictedUserDoesNotGet() throws Exception {
    openPage();
    browser.executeScript(
        """
        const send = fetch;
        window.fetch = async (path, options) => {
          const response = await send(path, options);
          if (!path.startsWith("status")) return response;
          return Response.json({ ...(await response.json()), statements: null, nodes: [], ranges: [], latencies: {} });
        };\
        """);
    browser.findElement(By.linkText("Dashboard")).click();

    awaitText("#summary", "Need read access to all graphs");
    assertThat(browser.findElement(By.id("nodes")).isDisplayed()).isFalse();
    assertThat(browser.findElement(By.id("dashboard-error")).isDisplayed()).isFalse();
  }

  @Test
  void completesPrefixesClassesAndPredicatesWithTheKeyboard() throws Exception {
    client.sendUpdate(
        "PREFIX : <http://example.org/bio#> INSERT DATA { :egfr a :Protein; :protects <urn:cell> }");
    openPage();
    setText("");
    clickElement(".CodeMirror");

    acceptSuggestion("PREFIX bi", "bio: <http://example.org/bio#>");
    assertThat(readEditorText()).isEqualTo("PREFIX bio: <http://example.org/bio#>");
    setText("");
    acceptSuggestion("SELECT * { ?s a prot", "bio:Protein");
    acceptSuggestion("; bio:prot", "bio:protects");
    new Actions(browser).sendKeys(" ?o }", Keys.ESCAPE, Keys.ENTER).perform();

    awaitText("#results", "urn:cell");
    assertThat(readEditorText())
        .isEqualTo(
            "PREFIX bio: <http://example.org/bio#>\nSELECT * { ?s a bio:Protein; bio:protects ?o }");
    finishTest("completion");
  }

  @Test
  void showsAResourceAsTextFollowsBlankNodesAndGoesBack() throws Exception {
    client.sendUpdate(
        "INSERT DATA { <http://example.org/drug> <http://www.w3.org/2000/01/rdf-schema#label> '%s'; <urn:status> 'a \"draft\" .'; <urn:part> [ <urn:see> <javascript:alert(1)> ] }"
            .formatted(MARKUP));
    client.sendUpdate("DELETE WHERE { ?s <urn:status> ?o }");
    browser.get(client.url() + "/#resource");
    awaitText("#resource-form", "Show");
    new Actions(browser).sendKeys("<http://example.org/drug>", Keys.ENTER).perform();

    awaitText("#resource-title", MARKUP);
    awaitText("#resource-history", "Removed urn:status a \"draft\" .");
    awaitText("#resource-subject", "_:");
    assertThat(readText("#resource-subject")).doesNotContain("draft");
    assertThat(readText("#resource-web-link")).isNotEmpty();
    browser.findElement(By.partialLinkText("_:")).sendKeys(Keys.ENTER);
    awaitText("#resource-object", MARKUP);
    awaitText("#resource-subject", "javascript:");
    browser.findElement(By.partialLinkText("javascript:")).sendKeys(Keys.ENTER);
    awaitText("#resource-object", "urn:see");
    assertThat(browser.findElements(By.cssSelector("a:not([href^='#'])"))).isEmpty();

    browser.navigate().back();
    browser.navigate().back();
    awaitText("#resource-history", "Removed");
    waitUntil(() -> !browser.findElements(By.cssSelector("#resource-subject a:focus")).isEmpty());
    clickElement("#resource-history tr:last-child a");
    awaitText("#resource-subject", "draft");
    finishTest("resource");
  }

  @Test
  void showsMeasuredFiguresOfTwoHundredNodesInANarrowWindow() throws Exception {
    openPage();
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 390, "height", 1800, "deviceScaleFactor", 1, "mobile", false));
    // Every 2 s, each node ends one query of between 10 and 20 s.
    browser.executeScript(
        """
        const send = fetch;
        const repeat = (length, create) => Array.from({ length }, (_, index) => create(index));
        let count = 0;
        window.fetch = async (path, options) => {
          const response = await send(path, options);
          if (!path.startsWith("status")) return response;
          const status = await response.json();
          count++;
          return Response.json({
            ...status,
            nodes: repeat(200, (id) => ({ ...status.nodes[0], id, address: `node${id}`, reachable: id !== 150 })),
            ranges: repeat(10_000, () => status.ranges[0]),
            queries: repeat(5000, (id) => ({ id, node: "n", user: "u", elapsedMillis: 1, text: "ASK {}" })),
            sampleEpochMillis: count * 2000,
            latencies: { query: { boundsMillis: [10_000, 20_000, 60_000], counts: [0, 199 * count, 199 * count], nodeCount: 199 } },
            requestCounts: repeat(200, () => ({ query: count, update: 0 })),
          });
        };\
        """);
    browser.findElement(By.linkText("Dashboard")).click();

    awaitText("#query-chart", "p99 10 s to 20 s");
    assertThat(readText("#nodes tr:nth-child(2)")).contains("node150", "unreachable");
    assertThat(browser.findElements(By.cssSelector("#ranges span"))).hasSize(200);
    awaitRowCount("#requests", 100);
    assertThat((Long) browser.executeScript("return document.documentElement.scrollWidth"))
        .isLessThanOrEqualTo(390);
    finishTest("many-nodes");
    browser.findElement(By.id("node-filter")).sendKeys("node77");
    awaitRowCount("#nodes", 1);
    assertThat(browser.findElement(By.id("nodes")).getDomProperty("innerText"))
        .contains("node77", "\t0.5\t0\t");
  }

  private void acceptSuggestion(String typedText, String expectedSuggestion) throws Exception {
    new Actions(browser).sendKeys(typedText).perform();
    pressKey(" ", Keys.CONTROL);
    waitUntil(() -> !browser.findElements(By.className("CodeMirror-hint")).isEmpty());
    assertThat(readText(".CodeMirror-hints")).isEqualTo(expectedSuggestion);
    pressKey(Keys.ENTER);
  }

  private void awaitRowCount(String selector, int expectedCount) throws Exception {
    waitUntil(() ->
        browser.findElements(By.cssSelector(selector + " tr:has(td)")).size() == expectedCount);
  }

  /** Shows two requests, of which only the first can be cancelled. */
  private void openDashboardWithRequests() throws Exception {
    openPage();
    browser.executeScript(
        """
        Object.assign(window, { requestIds: ["first", "second"], loadIds: [], cancelledIds: [] });
        const send = fetch;
        window.fetch = async (path, options) => {
          if (path.startsWith("cancel")) {
            cancelledIds.push(path.split("=")[1]);
            if (!path.endsWith("first")) return new Response("Refused.", { status: 404 });
            requestIds = requestIds.filter((id) => id !== "first");
            return new Response("");
          }
          const response = await send(path, options);
          if (!path.startsWith("status")) return response;
          return Response.json({
            ...(await response.json()),
            queries: requestIds.map((id) => ({ id, node: "n", user: "u", elapsedMillis: 1, text: id })),
            loads: loadIds.map((id) => ({ id, phase: "parsing", statementCount: 1, elapsedMillis: 1 })),
          });
        };\
        """);
    browser.findElement(By.linkText("Dashboard")).click();
    awaitText("#requests", "second");
    browser.executeScript("document.querySelector('#requests').scrollIntoView()");
  }

  /** Commits {@link #INCREMENT}, and runs {@code responseScript} in place of the response. */
  private void runIncrementWithoutResponse(String responseScript) throws Exception {
    client.sendUpdate("INSERT DATA { <urn:c> <urn:v> 0 }");
    openPage();
    browser.executeScript(
        """
        const send = fetch;
        window.fetch = async (path, options) => {
          if (!options?.body?.has("update")) return send(path, options);
          window.fetch = send;
          await send(path, options);
          %s;
        };\
        """
            .formatted(responseScript));
    runText(INCREMENT);
    waitUntil(() -> readCounter().equals("1"));
  }

  private static String joinNumbers(int count, String format) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(" "));
  }

  private String readCounter() throws Exception {
    return client
        .sendQuery("SELECT ?v { <urn:c> <urn:v> ?v }", "format=csv")
        .body()
        .lines()
        .toList()
        .getLast();
  }

  /** {@code clickCount} is 2 for the second click of a double click. */
  private void sendClick(String selector, int clickCount) {
    Rectangle bounds = findViewportBounds(selector);
    sendMouseEvent("mousePressed", bounds, clickCount);
    sendMouseEvent("mouseReleased", bounds, clickCount);
  }

  private Rectangle findViewportBounds(String selector) {
    Rectangle bounds = browser.findElement(By.cssSelector(selector)).getRect();
    int scrollY =
        Integer.parseInt(String.valueOf(browser.executeScript("return Math.round(scrollY)")));
    return new Rectangle(bounds.getPoint().moveBy(0, -scrollY), bounds.getDimension());
  }

  private void sendMouseEvent(String type, Rectangle bounds, int clickCount) {
    browser.executeCdpCommand(
        "Input.dispatchMouseEvent",
        Map.of(
            "type",
            type,
            "button",
            clickCount == 0 ? "none" : "left",
            "clickCount",
            clickCount,
            "x",
            bounds.x + bounds.width / 2,
            "y",
            bounds.y + bounds.height / 2));
  }

  private void sortFirstColumn() throws Exception {
    clickElement("#results th button");
    waitUntil(() -> !browser.findElements(By.cssSelector("[aria-sort=ascending]")).isEmpty());
  }

  private List<String> downloadCsv() throws Exception {
    browser.executeCdpCommand(
        "Browser.setDownloadBehavior",
        Map.of("behavior", "allow", "downloadPath", downloadDirectory.toString()));
    browser.findElement(By.linkText("CSV")).click();
    Path file = downloadDirectory.resolve("result.csv");
    waitUntil(() -> Files.exists(file));
    return Files.readAllLines(file);
  }

  private void openPage() throws Exception {
    browser.get(client.url());
    awaitText("#tabs", "+");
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
}
