package org.nunatak.load.service;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.bulk.BulkCommits.Receipt;
import org.nunatak.gateway.bulk.BulkCommits.RetractionCheck;
import org.nunatak.load.encode.ProvisionalNodes;
import org.nunatak.load.protocol.LoadMethods.GroupLoad;
import org.nunatak.load.protocol.LoadMethods.GroupState;
import org.nunatak.load.protocol.LoadMethods.MemberState;
import org.nunatak.load.protocol.LoadMethods.Samples;
import org.nunatak.load.protocol.LoadMethods.SealedQuads;
import org.nunatak.load.protocol.LoadMethods.StagedData;
import org.nunatak.load.protocol.LoadMethods.StagingDecision;
import org.nunatak.load.protocol.LoadSummary;
import org.nunatak.load.shuffle.ReceiptSequence;
import org.nunatak.load.write.KeySampler;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Timeline;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;

/** Converts the parts of load messages that hold term IDs, for the loader of one user. */
record LoadEnvelopes(LoadUser user, LoadCipher cipher, Supplier<Timeline> timeline) {
  /**
   * The content of {@link StagedData}.
   *
   * @param shuffledReceipts if present, this is the result of a shuffle, which has the whole load
   */
  record StagedSegments(
      List<Receipt> receipts,
      @Nullable RetractionCheck check,
      @Since(5) @Nullable LoadSummary summary,
      @Since(6) @Nullable List<ReceiptSequence> shuffledReceipts) {
    private static final Codec<StagedSegments> CODEC = Codecs.of(StagedSegments.class);

    List<Receipt> listReceipts() {
      return shuffledReceipts == null
          ? receipts
          : shuffledReceipts.stream().flatMap(ReceiptSequence::streamReceipts).toList();
    }

    /** Returns the plaintext for {@link LoadEnvelopes#sealStagedData}. */
    StagedData encodeData() {
      return new StagedData(CODEC.encode(this));
    }

    /** {@code data} must come from {@link LoadEnvelopes#unsealState}. */
    static StagedSegments decodeData(StagedData data) {
      try {
        return CODEC.decode(data.content());
      } catch (RuntimeException failure) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT, "invalid staged data: " + failure.getMessage());
      }
    }
  }

  private static final Codec<Samples> SAMPLE_CODEC = Codecs.of(Samples.class);
  private static final int BATCH_LENGTH = IndexOrder.COLUMN_COUNT << 14;

  /** A loader cannot merge sealed samples, so those of all its sessions must fit in one request. */
  private static final int SEALED_SAMPLE_COUNT = 256;

  /** Returns the encrypted IDs in ascending order, which hides the order of the IDs themselves. */
  long[] sealGraphIds(long... graphIds) {
    return Arrays.stream(cipher.encryptGraphIds(graphIds)).sorted().toArray();
  }

  /** Returns the IDs in ascending order. */
  long[] unsealGraphIds(long[] graphIds) {
    return Arrays.stream(cipher.decryptGraphIds(graphIds)).sorted().toArray();
  }

  /** Returns {@code quads} in batches that fit a request. */
  List<SealedQuads> sealQuads(long[] quads, ProvisionalNodes nodes) {
    List<SealedQuads> batches = new ArrayList<>();
    for (int start = 0; start < quads.length; start += BATCH_LENGTH) {
      long[] batch = Arrays.copyOfRange(quads, start, Math.min(quads.length, start + BATCH_LENGTH));
      batches.add(new SealedQuads(cipher.sealBytes(getQuadPurpose(), nodes.encodeQuads(batch))));
    }
    return batches;
  }

  /** With quads of its own choice, a user could store any term ID, and then read that term. */
  byte[] unsealQuads(SealedQuads batch) {
    return cipher.unsealBytes(
        getQuadPurpose(), batch.content(), "these statements were not parsed");
  }

  Samples sealSamples(List<KeySample> samples) {
    if (!user.isRestricted()) {
      return new Samples(samples, List.of());
    }
    KeySampler sampler = new KeySampler();
    sampler.addSamples(samples);
    byte[] content =
        SAMPLE_CODEC.encode(new Samples(sampler.getSamples(SEALED_SAMPLE_COUNT), List.of()));
    return new Samples(List.of(), List.of(cipher.sealBytes("samples", content)));
  }

  StagedData sealStagedData(StagedData data, GroupLoad load) {
    return new StagedData(cipher.sealBytes(getStagingPurpose(load), data.content()));
  }

  /** Returns {@code state} as the loader may see it. */
  GroupState sealState(GroupState state) {
    return state.decision() instanceof StagingDecision.Staged(List<StagedData> stagedData)
        ? state.withDecision(
            new StagingDecision.Staged(
                stagedData.stream()
                    .map(data -> sealStagedData(data, requireNonNull(state.load())))
                    .toList()))
        : state;
  }

  /** Returns {@code state} in plaintext, apart from its graph IDs, which a group only compares. */
  MemberState unsealState(MemberState state) {
    if ((state.stagedData() != null || state.runSets() != null) && state.load() == null) {
      // Such a report could start the publication without the check of the load's signature.
      throw new StoreException(
          StoreException.Code.INVALID_INPUT, "the report has staged data, but names no load");
    }
    return new MemberState(
        state.membership(),
        state.processId(),
        state.sequenceNumber(),
        state.hasSeenAllMembers(),
        state.input(),
        state.samples() == null ? null : unsealSamples(state.samples()),
        state.load(),
        state.stagedData() == null
            ? null
            : state.stagedData().stream()
                .map(data -> unsealStagedData(data, requireNonNull(state.load())))
                .toList(),
        state.failure(),
        state.runSets(),
        state.message(),
        state.policy());
  }

  /** With keys of its own choice, a user could choose where ranges are split. */
  private Samples unsealSamples(Samples samples) {
    if (user.isRestricted() && !samples.samples().isEmpty()) {
      throw new StoreException(
          StoreException.Code.FORBIDDEN, "these keys were not sampled for user " + user.name());
    }
    List<KeySample> allSamples = new ArrayList<>(samples.samples());
    for (byte[] sealed : samples.sealedSamples()) {
      allSamples.addAll(
          SAMPLE_CODEC
              .decode(cipher.unsealBytes("samples", sealed, "these keys were not sampled"))
              .samples());
    }
    return new Samples(allSamples, List.of());
  }

  /**
   * With receipts of its own choice, a user could publish only some index orders. Without the
   * check, its retractions would never conflict.
   */
  private StagedData unsealStagedData(StagedData data, GroupLoad load) {
    return new StagedData(
        cipher.unsealBytes(
            getStagingPurpose(load),
            data.content(),
            "these segments were not staged in this load"));
  }

  /** Each fork of the timeline may have abandoned terms, whose IDs are then minted again. */
  private String getQuadPurpose() {
    return user.isRestricted() ? "quads at " + timeline.get().getLatestOffset() : "quads";
  }

  private static String getStagingPurpose(GroupLoad load) {
    return "staged in " + load.signature() + " by " + load.processIds();
  }
}
