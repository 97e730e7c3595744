package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.admin.CommitList;
import org.nunatak.admin.job.JobReport;
import org.nunatak.server.http.Json;
import org.nunatak.server.http.Role;

/** Compares the history beyond {@code retention} with a model of the commits. */
@Timeout(300)
class ArchivedHistoryTest {
  private record Statement(String subject, int value, String graph) {
    String formatRow(boolean isAdd) {
      return "%s <%s> <u:p> <u:o/%d> <%s> .".formatted(isAdd ? "A" : "D", subject, value, graph);
    }
  }

  /** Both maps say whether a statement is added. */
  private record Commit(
      long timestamp,
      String user,
      String message,
      Map<Statement, Boolean> writes,
      Map<Statement, Boolean> netChanges) {}

  private static final Path ROOT =
      Path.of(System.getProperty("java.io.tmpdir"), "archive-" + UUID.randomUUID());
  private static final List<String> GRAPHS = List.of("u:own", "u:open", "u:hidden");

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createSecuredCluster(4)
          .withSetting("retention", "1s")
          .withSetting("backup-roots", ROOT.toString());

  private static final Set<Statement> STATEMENTS = new HashSet<>();
  private static final List<Commit> COMMITS = new ArrayList<>();
  private static TestClient admin;
  private static TestClient ada;
  private static long unarchivedTimestamp;
  private static String refusalWithoutArchive;

  @BeforeAll
  static void archiveCommits() throws Exception {
    Files.createDirectory(ROOT);
    CLUSTER.addUser("ada", Role.RESTRICTED);
    admin = CLUSTER.createClient(0, "admin");
    ada = CLUSTER.createClient(1, "ada");
    requireBody(
        admin.sendText(
            "PUT",
            "/roles?name=team",
            "application/json",
            "{\"users\": [\"ada\"], \"read\": [\"u:open*\"], \"write\": [\"u:own\"]}"));
    unarchivedTimestamp =
        commitWrites("admin", Map.of(new Statement("u:s/0", 0, "u:own"), true)).timestamp();
    COMMITS.clear();
    waitUntilCollected(unarchivedTimestamp);
    refusalWithoutArchive = admin.sendRequest("POST", "/undo?commit=" + unarchivedTimestamp).body();
    requireBody(admin.sendRequest("POST", "/jobs/archive?location=" + ROOT));
    Random random = new Random(1);
    for (int index = 0; index < 60; index++) {
      String user = index % 3 == 0 ? "ada" : "admin";
      Map<Statement, Boolean> writes = new HashMap<>();
      for (int row = random.nextInt(4); row >= 0; row--) {
        writes.put(
            new Statement(
                "u:s/" + random.nextInt(4),
                random.nextInt(2),
                user.equals("ada") ? "u:own" : GRAPHS.get(random.nextInt(3))),
            random.nextBoolean());
      }
      commitWrites(user, writes);
      if (index == 30) {
        // Its frames are stored apart from the record, and its graphs exceed those that a record
        // counts.
        commitWrites(
            "admin",
            createAdds(
                "u:s/", 70_000, row -> (row % 2 == 0 ? "u:open/" : "u:hidden/") + row % 600));
      }
      Thread.sleep(80);
    }
    waitUntilCollected(COMMITS.getLast().timestamp());
    assertThat(ROOT.resolve("archive-data")).isNotEmptyDirectory();
  }

  @AfterAll
  static void deleteArchive() throws Exception {
    for (JobReport job :
        Json.MAPPER.readValue(requireBody(admin.sendRequest("GET", "/jobs")), JobReport[].class)) {
      requireBody(admin.sendRequest("DELETE", "/jobs?id=" + job.id()));
    }
    MoreFiles.deleteRecursively(ROOT, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  @ParameterizedTest
  @CsvSource({
    ",,",
    "u:s/1,,",
    "u:s/69999,,",
    "u:unknown,,",
    ",u:own,",
    ",u:hidden,",
    ",u:open/598,",
    ",,ada",
    "u:s/2,u:open,admin"
  })
  void listsTheCommitsAndChangesOfTheModel(String subject, String graph, String user)
      throws Exception {
    // The window ends with a commit that the replicas still have.
    commitWrites("admin", Map.of(new Statement("u:s/1", COMMITS.size(), "u:open"), true));
    String filter =
        (subject == null ? "" : "&subject=" + subject)
            + (graph == null ? "" : "&graph=" + graph)
            + (user == null ? "" : "&user=" + user);
    for (TestClient client : List.of(admin, ada)) {
      Predicate<Statement> isSelected =
          statement ->
              (subject == null || statement.subject().equals(subject))
                  && (graph == null || statement.graph().equals(graph))
                  && (client.equals(admin) || !statement.graph().startsWith("u:hidden"));
      List<Commit> commits =
          COMMITS.stream().filter(commit -> user == null || commit.user().equals(user)).toList();
      String after = "?after=" + (COMMITS.getFirst().timestamp() - 1);

      assertThat(readRows(client, "/changes" + after + filter))
          .isEqualTo(formatRows(commits, Commit::netChanges, isSelected));
      assertThat(readRows(client, "/changes" + after + filter + "&net=false"))
          .isEqualTo(formatRows(commits, Commit::writes, isSelected));
      assertThat(readPages(client, filter))
          .isEqualTo(
              commits.reversed().stream()
                  .flatMap(commit -> {
                    Collection<Boolean> addFlags =
                        Maps.filterKeys(commit.netChanges(), isSelected::test).values();
                    return addFlags.isEmpty()
                        ? Stream.empty()
                        : Stream.of(
                            List.of(
                                commit.timestamp(),
                                commit.user(),
                                commit.message(),
                                (long) Collections.frequency(addFlags, true),
                                (long) Collections.frequency(addFlags, false)));
                  })
                  .toList());
    }
  }

  @Test
  void findsThePeriodBetweenTwoTimes() throws Exception {
    List<CommitList.Commit> commits =
        listCommits(admin, "snapshot=" + COMMITS.get(59).timestamp()).commits();

    assertThat(
            listCommits(
                    admin,
                    "after=%s&snapshot=%s".formatted(commits.get(20).time(), commits.get(5).time()))
                .commits())
        .isEqualTo(commits.subList(5, 20));
  }

  @Test
  void saysHowFarTheHistoryReaches() throws Exception {
    assertThat(refusalWithoutArchive).contains("garbage collected", "nunatak archive");
    for (String target :
        List.of(
            "/changes?after=" + unarchivedTimestamp,
            "/commits?after=2001-01-01T00:00:00Z",
            "/commits?snapshot=" + unarchivedTimestamp)) {
      HttpResponse<String> response = admin.sendRequest("GET", target);
      assertThat(response.statusCode()).as(target).isEqualTo(410);
      assertThat(response.body())
          .contains(
              "The archive has the commits after timestamp "
                  + listCommits(admin, "limit=1").after());
    }
  }

  @Test
  void undoesAnArchivedCommitUnlessALaterOneWroteItsStatements() throws Exception {
    Statement kept = new Statement("u:undo", 1, "u:own");
    Statement retracted = new Statement("u:undo", 2, "u:own");
    Statement added = new Statement("u:undo", 3, "u:own");
    Statement hidden = new Statement("u:undo", 4, "u:hidden");
    Statement readOnly = new Statement("u:undo", 5, "u:open");
    commitWrites("admin", Map.of(kept, true, retracted, true));
    Commit edit =
        commitWrites("admin", Map.of(kept, true, retracted, false, added, true, hidden, true));
    commitWrites("admin", Map.of(hidden, false));
    // Its author asserted the absence, although the write has no effect.
    Commit laterWrite = commitWrites("admin", Map.of(hidden, false));
    Commit readOnlyEdit = commitWrites("admin", Map.of(readOnly, true));
    waitUntilCollected(readOnlyEdit.timestamp());

    assertConflict(sendUndo(admin, edit), laterWrite);
    assertThat(sendUndo(ada, readOnlyEdit).statusCode()).isEqualTo(403);
    Commit undo =
        recordCommit(sendUndo(ada, edit), "ada", "undo", Map.of(retracted, true, added, false));

    assertConflict(sendUndo(ada, edit), undo);
    assertExportEqualsModel();
  }

  @Test
  void undoesAnArchivedCommitOfSeveralBatches() throws Exception {
    Map<Statement, Boolean> adds = createAdds("u:large/", 140_000, _ -> "u:large");
    Commit load = commitWrites("admin", adds);
    Commit undo =
        recordCommit(
            sendUndoAfterRetention(load), "admin", "undo", Maps.transformValues(adds, _ -> false));
    assertExportEqualsModel();

    Commit laterWrite =
        commitWrites("admin", Map.of(new Statement("u:large/139999", 139_999, "u:large"), false));
    waitUntilCollected(laterWrite.timestamp());

    assertConflict(sendUndo(admin, undo), laterWrite);
    assertExportEqualsModel();
  }

  private static Map<Statement, Boolean> createAdds(
      String subjectPrefix, int count, IntFunction<String> graphs) {
    return IntStream.range(0, count)
        .boxed()
        .collect(
            Collectors.toMap(
                row -> new Statement(subjectPrefix + row, row, graphs.apply(row)), _ -> true));
  }

  private static Commit commitWrites(String user, Map<Statement, Boolean> writes) throws Exception {
    String patch =
        writes.entrySet().stream()
            .map(write -> write.getKey().formatRow(write.getValue()))
            .collect(Collectors.joining("\n"));
    String message = "edit " + COMMITS.size();
    return recordCommit(
        CLUSTER
            .createClient(2, user)
            .withHeaders("Nunatak-Message", message)
            .sendText("POST", "/patch", "application/rdf-patch", patch),
        user,
        message,
        writes);
  }

  private static Commit recordCommit(
      HttpResponse<String> response, String user, String message, Map<Statement, Boolean> writes) {
    requireBody(response);
    Map<Statement, Boolean> netChanges = new HashMap<>();
    writes.forEach((statement, isAdd) -> {
      if (isAdd ? STATEMENTS.add(statement) : STATEMENTS.remove(statement)) {
        netChanges.put(statement, isAdd);
      }
    });
    COMMITS.add(
        new Commit(
            response.headers().firstValueAsLong("Nunatak-Snapshot").orElseThrow(),
            user,
            message,
            writes,
            netChanges));
    return COMMITS.getLast();
  }

  private static HttpResponse<String> sendUndoAfterRetention(Commit commit) throws Exception {
    waitUntilCollected(commit.timestamp());
    return sendUndo(admin, commit);
  }

  private static HttpResponse<String> sendUndo(TestClient client, Commit commit) throws Exception {
    return client
        .withHeaders("Nunatak-Message", "undo")
        .sendRequest("POST", "/undo?commit=" + commit.timestamp());
  }

  private static void assertConflict(HttpResponse<String> response, Commit expected) {
    assertThat(response.body())
        .contains(
            "the later commit %d (by %s at ".formatted(expected.timestamp(), expected.user()));
    assertThat(response.statusCode()).isEqualTo(409);
  }

  private static void assertExportEqualsModel() throws Exception {
    assertThat(
            requireBody(admin.sendRequest("GET", "/export"))
                .lines()
                .map(line -> "A " + line)
                .sorted()
                .toList())
        .isEqualTo(
            STATEMENTS.stream().map(statement -> statement.formatRow(true)).sorted().toList());
  }

  private static List<String> formatRows(
      List<Commit> commits,
      Function<Commit, Map<Statement, Boolean>> changes,
      Predicate<Statement> isSelected) {
    return commits.stream()
        .flatMap(commit ->
            Maps.filterKeys(changes.apply(commit), isSelected::test).entrySet().stream()
                .map(change ->
                    "%d \"%s\" \"%s\" %s"
                        .formatted(
                            commit.timestamp(),
                            commit.user(),
                            commit.message(),
                            change.getKey().formatRow(change.getValue())))
                .sorted())
        .toList();
  }

  /** Returns the rows after their headers, in the order of the commits and sorted within each. */
  private static List<String> readRows(TestClient client, String target) throws Exception {
    List<String> rows = new ArrayList<>();
    StringBuilder headers = new StringBuilder();
    int firstRow = 0;
    for (String line : requireBody(client.sendRequest("GET", target)).lines().toList()) {
      if (line.matches("H (timestamp|user|message) .*")) {
        headers.append(line, line.indexOf(' ', 2) + 1, line.length() - 1);
      } else if (line.startsWith("A ") || line.startsWith("D ")) {
        rows.add(headers + line);
      } else if (line.equals("TC .")) {
        Collections.sort(rows.subList(firstRow, rows.size()));
        firstRow = rows.size();
        headers.setLength(0);
      }
    }
    return rows;
  }

  private static List<List<Object>> readPages(TestClient client, String filter) throws Exception {
    List<CommitList.Commit> commits = new ArrayList<>();
    for (List<CommitList.Commit> page = listCommits(client, "limit=7" + filter).commits();
        commits.addAll(page); ) {
      page =
          listCommits(client, "limit=7&snapshot=" + (page.getLast().timestamp() - 1) + filter)
              .commits();
    }
    return commits.stream()
        .map(commit ->
            List.<Object>of(
                commit.timestamp(),
                commit.user(),
                commit.message(),
                commit.addedCount(),
                commit.retractedCount()))
        .toList();
  }

  private static CommitList listCommits(TestClient client, String query) throws Exception {
    return Json.MAPPER.readValue(
        requireBody(client.sendRequest("GET", "/commits?" + query)), CommitList.class);
  }

  private static void waitUntilCollected(long timestamp) throws InterruptedException {
    for (int index = 0; index < 4; index++) {
      while (CLUSTER
              .getCluster()
              .getNode(index)
              .getGateway()
              .getClusterState()
              .getMetadata()
              .getOldestTimestamp()
          <= timestamp) {
        Thread.sleep(20);
      }
    }
  }

  private static String requireBody(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response::body).isBetween(200, 299);
    return response.body();
  }
}
