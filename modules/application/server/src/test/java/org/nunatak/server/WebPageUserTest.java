package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.nunatak.server.http.Role;
import org.openqa.selenium.By;
import org.openqa.selenium.WindowType;

/** The page as a restricted user and an administrator see it. */
@Timeout(120)
class WebPageUserTest extends BrowserTestBase {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createSecuredCluster(1).withSetting("anonymous-role", "read");

  @Test
  void offersEachUserOnlyWhatThatUserMayDoAndSignsOut() throws Exception {
    TestClient admin = CLUSTER.createClient(0, "admin");
    CLUSTER.addUser("ada", Role.RESTRICTED);
    admin.sendText(
        "PUT",
        "/roles?name=own",
        "application/json",
        "{\"users\": [\"ada\"], \"write\": [\"urn:own\"], \"read\": [\"urn:shapes\"]}");
    admin.sendUpdate(
        """
        PREFIX sh: <http://www.w3.org/ns/shacl#> INSERT DATA {
          GRAPH <urn:shapes> { [] sh:targetNode <urn:trial>; sh:property [ sh:path <urn:phase>; sh:maxCount 1 ] }
          GRAPH <urn:own> { <urn:trial> <urn:phase> 1 }
          GRAPH <urn:hidden> { <urn:trial> <http://www.w3.org/2000/01/rdf-schema#label> 'secret' } }
        """);
    admin.sendRequest("PUT", "/shapes?shapes=urn:shapes&graph=urn:own");
    admin.sendRequest("POST", "/snapshots?name=paper");
    browser.get(admin.url());

    signIn("ada");
    assertThat(readText("#query-view")).doesNotContain("Show plan");
    runText("INSERT DATA { GRAPH <urn:own> { <urn:trial> <urn:phase> 2 } }");
    awaitText("#request-error", "SHACL validation failed; nothing was applied");
    assertThat(readText("#results")).contains("urn:phase", "maxCount");
    browser.findElement(By.linkText("urn:trial")).click();
    awaitText("#resource-subject", "urn:phase");
    awaitText("#resource-history", "urn:phase");
    assertThat(readText("#resource-view")).doesNotContain("secret");
    browser.findElement(By.linkText("Snapshots")).click();
    awaitText("#snapshot-table", "paper");
    assertThat(readText("#snapshots-view")).doesNotContain("Drop", "Name the current");

    signOut();

    signIn("admin");
    awaitText("#snapshot-table", "Drop");
    browser.findElement(By.linkText("Dashboard")).click();
    awaitText("#jobs", "None");
  }

  @Test
  void nothingOfAUserRemainsInAnyWindowAfterSigningOut() throws Exception {
    String url = CLUSTER.createClient(0, "admin").url();
    browser.get(url);
    signIn("admin");
    runText("SELECT ('confidential' AS ?text) {}");
    awaitText("#results", "confidential");
    String firstWindow = browser.getWindowHandle();
    browser.switchTo().newWindow(WindowType.WINDOW).get(url);
    awaitText("#editor", "confidential");

    signOut();

    for (String window : List.of(browser.getWindowHandle(), firstWindow)) {
      browser.switchTo().window(window);
      awaitSignedOutPage();
      awaitText("#tabs", "+");
      assertThat(browser.getPageSource()).doesNotContain("confidential");
      assertThat(String.valueOf(browser.executeScript("return JSON.stringify(localStorage)")))
          .doesNotContain("confidential");
    }
  }

  @Test
  void savedTextIsShownOnlyToItsUser() throws Exception {
    CLUSTER.addUser("bea", Role.READ);
    browser.get(CLUSTER.createClient(0, "admin").url());
    signIn("admin");
    runText("SELECT ('confidential' AS ?text) {}");
    awaitText("#results", "confidential");

    replaceCredentials("bea");
    awaitText("#editor", "SELECT");
    assertThat(browser.getPageSource()).doesNotContain("confidential");

    replaceCredentials("admin");
    awaitText("#editor", "confidential");
  }

  /** Does what the browser's prompt does after a 401, without a sign-out. */
  private void replaceCredentials(String userName) throws Exception {
    browser.executeAsyncScript(
        """
        const [user, token, finish] = arguments;
        const send = (method, path, name, password) => new Promise((resolve) => {
          const request = new XMLHttpRequest();
          request.open(method, path, true, name, password);
          request.onloadend = resolve;
          request.send();
        });
        send("POST", "sign-out", "(anonymous)", "none")
          .then(() => send("GET", "session?sign-in=true", user, token))
          .then(() => finish());\
        """,
        userName,
        CLUSTER.readToken(userName));
    browser.navigate().refresh();
    awaitText("#user", "Signed in as " + userName);
  }

  private void signOut() throws Exception {
    awaitText("#sign-out", "Sign out");
    clickElement("#sign-out");
    browser.switchTo().alert().accept();
    awaitSignedOutPage();
  }

  private void awaitSignedOutPage() throws Exception {
    waitUntil(() -> String.valueOf(browser.getPageSource()).contains("Not signed in"));
  }

  /** WebDriver cannot answer the browser's prompt, so a request stores the credentials instead. */
  private void signIn(String userName) throws Exception {
    awaitText("#sign-in", "Sign in");
    browser.executeAsyncScript(
        """
        const request = new XMLHttpRequest();
        request.open("GET", "session?sign-in=true", true, arguments[0], arguments[1]);
        request.onloadend = () => arguments[2]();
        request.send();\
        """,
        userName,
        CLUSTER.readToken(userName));
    clickElement("#sign-in");
    awaitText("#user", "Signed in as " + userName);
  }
}
