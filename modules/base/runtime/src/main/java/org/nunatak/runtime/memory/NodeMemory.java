package org.nunatak.runtime.memory;

import com.google.common.base.Suppliers;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.nunatak.runtime.admission.UserUsage;
import org.nunatak.runtime.admission.Users;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The root of the memory accounts of one node. Thread-safe. See journal/memory-accounts.md.
 *
 * <pre>
 * heap
 *   system    25%  memtables, log and replication; requests cannot take it
 *   shared    50%  less what the system account holds beyond its reserve
 *     requests     one account per HTTP request, remote stage or load, with children
 *     caches       what requests leave
 *   headroom  25%  unreported objects and the garbage collector
 * direct buffers
 *   stacks         of deep regular expressions
 * </pre>
 */
public final class NodeMemory {
  /** The user of work that no client has asked for. */
  public static final String INTERNAL_USER = "(internal)";

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMemory.class);

  private static final int SYSTEM_HEAP_PERCENT = 25;
  private static final int SHARED_HEAP_PERCENT = 50;
  private static final int REQUEST_HEAP_PERCENT = 40;
  private static final int CACHE_MARGIN_HEAP_PERCENT = 1;

  private static final NodeMemory STANDALONE = new NodeMemory(getProcessHeapBytes());

  private final long heapBytes;
  private final MemoryArbiter arbiter;
  private final CacheMemory caches;
  private final MemoryAccount systemAccount;
  private final MemoryAccount directAccount;
  private final StackMemory stacks;
  private final DerivedValues derivedValues;
  private final Users users = new Users();
  private final Supplier<RequestAccount> forcedStepAccount =
      Suppliers.memoize(() -> openRequest(INTERNAL_USER));
  private final LongAdder leakedBytes = new LongAdder();

  private volatile long sharedBytes;

  /** Creates the accounts of a node that may use {@code heapBytes} of this process's heap. */
  public NodeMemory(long heapBytes) {
    this.heapBytes = heapBytes;
    sharedBytes = getHeapPercent(SHARED_HEAP_PERCENT);
    caches =
        new CacheMemory(
            () -> sharedBytes - getRequestBytes(), getHeapPercent(CACHE_MARGIN_HEAP_PERCENT));
    arbiter = new MemoryArbiter(() -> sharedBytes, caches::trimCaches);
    systemAccount =
        createRoot(
            "the log and replication", getHeapPercent(SYSTEM_HEAP_PERCENT), this::setSystemBytes);
    directAccount =
        createRoot("direct buffers", ProcessMemory.computeDirectBytes(heapBytes) / 3 * 2, _ -> {});
    stacks = new StackMemory(directAccount, heapBytes);
    derivedValues = new DerivedValues(caches, heapBytes / DerivedValues.HEAP_DIVISOR);
  }

  /** Returns the heap size of this process. Nothing else asks the JVM for it. */
  public static long getProcessHeapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  /** Returns the accounts of code that runs outside a node, such as an offline command. */
  public static NodeMemory getStandalone() {
    return STANDALONE;
  }

  /** Opens the account of one request of {@code userName}. The caller closes it. */
  public RequestAccount openRequest(String userName) {
    return openRequest(users.getUser(userName));
  }

  public RequestAccount openRequest(UserUsage user) {
    long userLimitBytes = user.getLimits().memoryBytes();
    RequestGrant grant = new RequestGrant(arbiter, user);
    return userLimitBytes < getRequestLimitBytes()
        ? new RequestAccount(this, "its user (user-limits)", userLimitBytes, grant)
        : new RequestAccount(
            this, "one request; see the memory setting", getRequestLimitBytes(), grant);
  }

  public Users getUsers() {
    return users;
  }

  /**
   * Opens the account of a cache, which adds an entry only if {@link MemoryAccount#tryReserveBytes}
   * succeeds. See {@link AccountedCache} for caches of objects.
   */
  public MemoryAccount openCache(String name, long limitBytes, MemoryReclaimer reclaimer) {
    return caches.openCache(name, limitBytes, reclaimer);
  }

  public DerivedValues getDerivedValues() {
    return derivedValues;
  }

  /**
   * Returns the reserve of memtables, the log and replication. What is forced beyond its limit
   * comes out of the shared memory.
   */
  public MemoryAccount getSystemAccount() {
    return systemAccount;
  }

  /** Returns the account of direct buffers. It leaves a third for those of a fixed size. */
  public MemoryAccount getDirectAccount() {
    return directAccount;
  }

  public StackMemory getStacks() {
    return stacks;
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns the memory for requests and caches together. */
  public long getSharedLimitBytes() {
    return sharedBytes;
  }

  public long getRequestLimitBytes() {
    return getHeapPercent(REQUEST_HEAP_PERCENT);
  }

  public long getRequestBytes() {
    return arbiter.getUsedBytes();
  }

  public long getCacheBytes() {
    return caches.getUsedBytes();
  }

  /** Counts the refusal of something that has no request account, and returns its message. */
  public String recordRefusal() {
    return arbiter.recordRefusal();
  }

  /** Returns the message of {@link #recordRefusal} without prolonging {@link #isExhausted}. */
  public String describeShortage() {
    return arbiter.describeShortage();
  }

  /** Returns whether anything was refused for lack of memory in the last seconds. */
  public boolean isExhausted() {
    return arbiter.isExhausted();
  }

  /** Returns the reservations that failed because other requests held the memory. */
  public long getRefusalCount() {
    return arbiter.getRefusalCount();
  }

  /** Returns the requests that were cancelled to free their memory. */
  public long getCancellationCount() {
    return arbiter.getCancellationCount();
  }

  /**
   * Returns the bytes that open accounts held when their parents were closed, which is a defect.
   */
  public long getLeakedBytes() {
    return leakedBytes.sum();
  }

  RequestAccount getForcedStepAccount() {
    return forcedStepAccount.get();
  }

  MemoryArbiter getArbiter() {
    return arbiter;
  }

  void reportLeak(String accountName, long byteCount) {
    leakedBytes.add(byteCount);
    LOGGER.warn(
        "The account for {} was closed while its children held {} bytes",
        accountName,
        byteCount,
        new IllegalStateException("closed here"));
  }

  private void setSystemBytes(long byteCount) {
    long excessBytes = Math.max(0, byteCount - getHeapPercent(SYSTEM_HEAP_PERCENT));
    long newSharedBytes = Math.max(0, getHeapPercent(SHARED_HEAP_PERCENT) - excessBytes);
    if (newSharedBytes != sharedBytes) {
      sharedBytes = newSharedBytes;
      arbiter.relieveShortage();
    }
  }

  private long getHeapPercent(int percent) {
    return heapBytes / 100 * percent;
  }

  /** Returns an account that only its limit bounds, and that tells {@code listener} its size. */
  private static MemoryAccount createRoot(String name, long limitBytes, LongConsumer listener) {
    return new MemoryAccount(
        name,
        limitBytes,
        new MemorySource() {
          @Override
          public boolean tryAcquireBytes(long byteCount, long heldBytes, Priority priority) {
            listener.accept(heldBytes + byteCount);
            return true;
          }

          @Override
          public void returnBytes(long byteCount, long heldBytes) {
            listener.accept(heldBytes);
          }
        });
  }
}
