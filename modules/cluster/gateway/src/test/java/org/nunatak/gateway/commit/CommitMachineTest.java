package org.nunatak.gateway.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nunatak.protocol.Submission;
import org.nunatak.storage.key.Key;

/** Runs the scenarios of {@code commit-scenarios.txt}, which describes its own format. */
final class CommitMachineTest {
  private static final Key STATEMENT = new Key(1, 2, 3, 0);

  static Stream<Named<List<String>>> listScenarios() throws IOException {
    String text =
        Resources.toString(
            Resources.getResource(CommitMachineTest.class, "commit-scenarios.txt"),
            StandardCharsets.UTF_8);
    return Splitter.on("\n\n")
        .splitToStream(text)
        .map(block -> block.lines().filter(line -> !line.startsWith("#")).toList())
        .filter(lines -> !lines.isEmpty())
        .map(lines -> Named.of(lines.getFirst(), lines.subList(1, lines.size())));
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  void choosesTheActionsOfTheScenario(List<String> lines) {
    List<String> settings = splitWords(lines.getFirst());
    CommitMachine machine =
        new CommitMachine(
            new CommitMachine.Settings(
                settings.contains("key"),
                Long.parseLong(settings.get(1)),
                Long.parseLong(settings.get(3)),
                settings.contains("permit")));

    assertThat(machine.getAction()).isEqualTo(new CommitMachine.PrepareRecord());
    for (String line : lines.subList(1, lines.size())) {
      List<String> sides = Splitter.on("->").trimResults().splitToList(line);
      CommitMachine.Event event = parseEvent(splitWords(sides.getFirst()));
      if (sides.getLast().equals("IllegalStateException")) {
        assertThatThrownBy(() -> machine.handleEvent(event))
            .as(line)
            .isInstanceOf(IllegalStateException.class);
      } else {
        assertThat(formatAction(machine.handleEvent(event))).as(line).isEqualTo(sides.getLast());
      }
    }
  }

  private static List<String> splitWords(String text) {
    return Splitter.on(' ').splitToList(text);
  }

  private static CommitMachine.Event parseEvent(List<String> words) {
    boolean hasArgument = words.size() > 1;
    long number = hasArgument ? Objects.requireNonNullElse(Longs.tryParse(words.get(1)), 0L) : 0;
    return switch (words.getFirst()) {
      case "RecordPrepared" -> new CommitMachine.RecordPrepared(hasArgument);
      case "Committed" -> new CommitMachine.Answered(new Submission.Committed(number, null));
      case "Aborted" ->
          new CommitMachine.Answered(new Submission.Aborted(number, null, "message", false, null));
      case "Unknown" -> new CommitMachine.Answered(new Submission.Unknown());
      case "Held" -> new CommitMachine.Answered(new Submission.Held());
      case "TermsMayExist" ->
          new CommitMachine.Answered(new Submission.TermsMayExist(new int[] {0}));
      case "LookupRequired" -> new CommitMachine.Answered(new Submission.LookupRequired(number));
      case "ConfirmationRequired" ->
          new CommitMachine.Answered(new Submission.ConfirmationRequired(number));
      case "ValidationRequired" ->
          new CommitMachine.Answered(new Submission.ValidationRequired(number, List.of(), true));
      case "Reserved" ->
          new CommitMachine.Reserved(new Submission.ValidationRequired(number, List.of(), true));
      case "PermitReleased" -> new CommitMachine.PermitReleased();
      case "SnapshotOpened" -> new CommitMachine.SnapshotOpened(number);
      case "RetractionsChecked" ->
          new CommitMachine.RetractionsChecked(hasArgument ? STATEMENT : null);
      case "Rebased" -> new CommitMachine.Rebased(Boolean.parseBoolean(words.get(1)));
      case "ReadsChecked" -> new CommitMachine.ReadsChecked(hasArgument ? STATEMENT : null);
      case "ShapesChecked" -> new CommitMachine.ShapesChecked(hasArgument ? words.get(1) : null);
      case "RetryDecided" -> new CommitMachine.RetryDecided(Boolean.parseBoolean(words.get(1)));
      case "ConflictDescribed" -> new CommitMachine.ConflictDescribed(words.get(1));
      default -> throw new IllegalArgumentException("unknown event " + words);
    };
  }

  private static String formatAction(CommitMachine.Action action) {
    String arguments =
        switch (action) {
          case CommitMachine.LookUpTerms(long position) -> " " + position;
          case CommitMachine.Submit submit ->
              " retractions %d reads %d%s%s"
                  .formatted(
                      submit.retractionPosition(),
                      submit.readPosition(),
                      submit.reportsHold() ? " reportsHold" : "",
                      submit.reportedRevision() > 0
                          ? " revision " + submit.reportedRevision()
                          : "");
          case CommitMachine.Reserve(long position) -> " " + position;
          case CommitMachine.Validate validate ->
              "%s reads %d through %d"
                  .formatted(
                      validate.includesRetractions()
                          ? " retractions " + validate.retractionPosition()
                          : "",
                      validate.readPosition(),
                      validate.validation().position());
          case CommitMachine.Rebase(long position) -> " " + position;
          case CommitMachine.ValidateShapes(long position) -> " " + position;
          case CommitMachine.DescribeConflict conflict ->
              " %s after %d"
                  .formatted(
                      conflict.isRetracted() ? "retraction" : "read", conflict.baseSnapshot());
          case CommitMachine.SubmitAbort abort ->
              " " + abort.message() + (abort.isShapeViolation() ? " isShapeViolation" : "");
          case CommitMachine.Finish(Submission.Result outcome) ->
              " " + outcome.getClass().getSimpleName();
          case CommitMachine.Fail fail -> " " + fail.code();
          default -> "";
        };
    return action.getClass().getSimpleName() + arguments;
  }
}
