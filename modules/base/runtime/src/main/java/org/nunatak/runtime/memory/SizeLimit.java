package org.nunatak.runtime.memory;

/**
 * The limits on single objects that follow from the heap size. They reserve nothing: the accounts
 * of {@link NodeMemory} bound the sum of such objects.
 */
public enum SizeLimit {
  /** The bytes of terms that are decoded at once. */
  TERM_PART(512, 256 << 10, 1 << 20),
  /** The bytes of one computed string. */
  COMPUTED_STRING(16, 0, 64 << 20),
  /** The bytes of the constants that the filters of one query compute. */
  COMPUTED_CONSTANTS(32),
  /** The bytes of the sort keys that one ranking holds. */
  RANKED_KEYS(32),
  /** The tokens of one query or update. */
  REQUEST_TOKENS(1024),
  /** The bytes of the IRIs of one request, with their prefixes expanded. */
  EXPANDED_IRIS(16),
  /** The bytes of the statements that one request spells out. */
  PARSED_STATEMENTS(8),

  /** The bytes of a new term. */
  NEW_TERM(32, 0, 32 << 20),
  /** The bytes of a JSON-LD document, which is processed as a whole. */
  JSON_LD_DOCUMENT(80, 0, 256 << 20),
  /** The keys and values of a JSON-LD document. */
  JSON_LD_VALUES(1024),
  /** The bytes by which its contexts lengthen a JSON-LD document. */
  JSON_LD_EXPANSION(8),
  /** The bytes of the terms that a load mints with one request. */
  INTERN_BATCH(256, 0, 8 << 20),
  /** The bytes of the terms that a restore mints with one request. */
  RESTORE_BATCH(64),
  /** The size at which a data object of a backup ends. */
  BACKUP_OBJECT(256, 0, 4 << 20),
  /** The bytes of a backup frame that a single node restores. */
  RESTORED_FRAME(5),
  /** The same in a cluster, where the frame's terms are also sent to replicas. */
  REPLICATED_FRAME(6),

  /** The bytes of the longest term that a lexicon segment compresses. */
  COMPRESSED_TERM(256),
  /** The bytes of the durable log entries that stay in memory. */
  LOG_TAIL(30, 0, 16 << 20),
  /** The bytes that a replica applies ahead of its write-ahead log's fsync. */
  UNSYNCED_WRITES(64, 0, 32 << 20),
  /** The bytes of the terms that a replica records while it copies their shards. */
  RECORDED_TERMS(16),
  /** The bytes of the leader's fingerprints of the terms that loads have minted. */
  RECENT_TERMS(32, (int) Math.min(24 << 20, NodeMemory.getProcessHeapBytes() / 16), 256 << 20),
  /** The bytes of each of the sequencer's windows of recent statements, terms and transactions. */
  POSITION_WINDOW(64, 0, 8 << 20),
  /** The bytes of the unexpired idempotency keys up to which a leader admits further ones. */
  UNEXPIRED_KEYS(8, 0, 64 << 20);

  private final int value;

  SizeLimit(int heapDivisor) {
    this(heapDivisor, 0, Integer.MAX_VALUE);
  }

  SizeLimit(int heapDivisor, int minValue, int maxValue) {
    value = Math.clamp(NodeMemory.getProcessHeapBytes() / heapDivisor, minValue, maxValue);
  }

  public int getValue() {
    return value;
  }
}
