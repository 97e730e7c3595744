package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** The dashboard beside commits and running queries. */
@Timeout(120)
class WebPageDashboardTest extends BrowserTestBase {
  private static final String START_QUERIES =
      """
      for (let index = 0; index < arguments[1]; index++) {
        fetch("sparql?timeout=60", { method: "POST", body: new URLSearchParams({ query: arguments[0] }) });
      }\
      """;

  @RegisterExtension static final ClusterExtension CLUSTER = ClusterExtension.createOpenCluster(1);

  private final TestClient client = CLUSTER.createClient(0);

  @BeforeEach
  void openDashboard() throws Exception {
    browser.get(client.url() + "/#dashboard");
    awaitText("#summary", "Statements");
  }

  @Test
  void keepsItsLayoutWhenTheCountBecomesOld() throws Exception {
    // The page's clock stands still, so it does not count again.
    browser.executeScript("const now = performance.now(); performance.now = () => now");
    List<Integer> expectedHeights = measureSummaryHeights();
    assertThat(readText("#summary")).doesNotContain("at snapshot");

    client.sendUpdate("INSERT DATA { <urn:s> <urn:p> 1 }");

    awaitText("#summary", "at snapshot");
    assertThat(measureSummaryHeights()).isEqualTo(expectedHeights);
  }

  @Test
  void showsTheWholeTextOfAQueryByKeyboard() throws Exception {
    String text = "# " + "comment ".repeat(30) + "\n" + HttpInterfaceTest.ENDLESS_QUERY;
    browser.executeScript(START_QUERIES, text, 1);
    awaitText("#requests", "# comment");

    browser.findElement(By.cssSelector("#requests summary")).sendKeys(Keys.ENTER);

    awaitText("#requests pre", "SELECT (SUM");
    assertThat(browser.findElement(By.cssSelector("#requests pre")).isDisplayed()).isTrue();
  }

  @Test
  void namesTheConnectionLimitOfTheBrowser() throws Exception {
    browser.executeScript(START_QUERIES, HttpInterfaceTest.ENDLESS_QUERY, 6);

    awaitText("#dashboard-error", "six connections");
  }

  /** Returns the height at each of many window widths, around 1,280 pixels. */
  private List<Integer> measureSummaryHeights() {
    return IntStream.iterate(880, width -> width <= 1480, width -> width + 40)
        .mapToObj(width -> {
          browser.executeCdpCommand(
              "Emulation.setDeviceMetricsOverride",
              Map.of("width", width, "height", 900, "deviceScaleFactor", 1, "mobile", false));
          return browser.findElement(By.id("summary")).getSize().getHeight();
        })
        .toList();
  }
}
