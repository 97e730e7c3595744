package org.nunatak.runtime.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.runtime.lifecycle.NodeStateFile.Flag;
import org.nunatak.runtime.lifecycle.TrustPolicy.LogVerdict;
import org.nunatak.runtime.lifecycle.TrustPolicy.StartAction;

/** The policy as tables. A cell of conditions lists those that are true. */
final class TrustPolicyTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          EMPTY       | ''                      | false | DISCOVER_CLUSTER
          EMPTY       | ''                      | true  | DISCOVER_CLUSTER
          EMPTY       | DIVERGED                | true  | REFUSE_DIVERGED
          COMPLETE    | ''                      | false | RESUME_IDENTITY
          COMPLETE    | DAMAGED UNREPLICATED    | true  | RESUME_IDENTITY
          COMPLETE    | DIVERGED                | true  | REFUSE_DIVERGED
          COMPLETE    | DECOMMISSIONED          | true  | REFUSE_DECOMMISSIONED
          COMPLETE    | DECOMMISSIONED DIVERGED | true  | REFUSE_DECOMMISSIONED
          NO_IDENTITY | ''                      | true  | REPLACE_IDENTITY
          NO_IDENTITY | ''                      | false | REFUSE_WITHOUT_PEERS
          NO_IDENTITY | UNREPLICATED            | true  | REFUSE_UNREPLICATED
          NO_IDENTITY | DIVERGED                | true  | REFUSE_DIVERGED
          NO_STORE    | DAMAGED                 | true  | REPLACE_IDENTITY
          NO_STORE    | UNREPLICATED            | false | REFUSE_WITHOUT_PEERS
          NO_STORE    | UNREPLICATED            | true  | REFUSE_UNREPLICATED
          NO_STORE    | DECOMMISSIONED          | true  | REFUSE_DECOMMISSIONED
          """)
  void choosesTheStartAction(
      DirectoryEvidence.Contents contents,
      String flagNames,
      boolean knowsPeers,
      StartAction expected) {
    Set<Flag> flags = splitWords(flagNames).stream().map(Flag::valueOf).collect(Collectors.toSet());

    assertThat(TrustPolicy.chooseStartAction(new DirectoryEvidence(contents, flags, knowsPeers)))
        .isEqualTo(expected);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          restart                       | mark inodes birth                  | INTACT
          restart without birth times   | mark inodes                        | INTACT
          chmod                         | mark inodes attributes birth       | INTACT
          chmod without birth times     | mark inodes attributes             | AMBIGUOUS_CHANGE
          cp -a                         | mark attributes birth              | OTHER_INODES
          cp -r                         | mark birth                         | OTHER_INODES
          rsync -a --inplace            | mark inodes ahead attributes birth | RESTORED_IN_PLACE
          rsync -r --inplace            | mark inodes ahead birth            | RESTORED_IN_PLACE
          the same without birth times  | mark inodes ahead                  | RESTORED_IN_PLACE
          release 0.1.0 or replaced log | ''                                 | NO_SYNC_MARK
          """)
  void classifiesTheLog(String event, String conditions, LogVerdict expected) {
    Set<String> words = splitWords(conditions);
    LogEvidence evidence =
        new LogEvidence(
            words.remove("mark"),
            words.remove("inodes"),
            words.remove("ahead"),
            words.remove("attributes"),
            words.remove("birth"));

    assertThat(words).isEmpty();
    assertThat(TrustPolicy.classifyLog(evidence)).as(event).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALL               | verified voter               | true
          ALL               | verified voter unknownVoters | true
          ALL               | verified voter suspended     | false
          ALL               | verified voter partialCopy   | false
          VERIFIED_MAJORITY | verified voter               | false
          MAJORITY          | verified voter expired       | true
          MINORITY          | verified voter expired       | false
          ALL               | voter                        | true
          ALL               | voter expired unknownVoters  | false
          ALL               | voter expired partialCopy    | false
          VERIFIED_MAJORITY | voter expired                | false
          VERIFIED_MAJORITY | ''                           | true
          VERIFIED_MAJORITY | unknownVoters                | false
          MAJORITY          | expired                      | false
          """)
  void requiresTheSameAnswersInBothRounds(
      PeerEvidence.Answers answers, String conditions, boolean advances) {
    PeerEvidence evidence = createPeerEvidence(answers, conditions);

    assertThat(TrustPolicy.chooseVoterPhase(VoterPhase.POLLING, evidence))
        .isEqualTo(advances ? VoterPhase.CLAIMING : VoterPhase.POLLING);
    assertThat(TrustPolicy.chooseVoterPhase(VoterPhase.CLAIMING, evidence))
        .isEqualTo(advances ? VoterPhase.CONFIRMING : VoterPhase.CLAIMING);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CONFIRMING  | ALL      | verified expired entries | CONFIRMING
          CONFIRMING  | MINORITY | confirmed                | CATCHING_UP
          CATCHING_UP | ALL      | verified confirmed       | CATCHING_UP
          CATCHING_UP | MINORITY | verified entries         | CATCHING_UP
          CATCHING_UP | MAJORITY | entries                  | VOTING
          VOTING      | MINORITY | ''                       | VOTING
          """)
  void choosesTheLaterPhases(
      VoterPhase phase, PeerEvidence.Answers answers, String conditions, VoterPhase expected) {
    assertThat(TrustPolicy.chooseVoterPhase(phase, createPeerEvidence(answers, conditions)))
        .isEqualTo(expected);
  }

  private static PeerEvidence createPeerEvidence(PeerEvidence.Answers answers, String conditions) {
    Set<String> words = splitWords(conditions);
    PeerEvidence evidence =
        new PeerEvidence(
            words.remove("verified"),
            answers,
            words.remove("voter"),
            words.remove("expired"),
            words.remove("partialCopy"),
            words.remove("unknownVoters"),
            words.remove("suspended"),
            words.remove("confirmed"),
            words.remove("entries"));
    assertThat(words).isEmpty();
    return evidence;
  }

  private static Set<String> splitWords(String text) {
    return new HashSet<>(Splitter.on(' ').omitEmptyStrings().splitToList(text));
  }
}
