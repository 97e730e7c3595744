package org.nunatak.query.rowterms;

import com.google.common.util.concurrent.Uninterruptibles;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.RowTerms;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.DerivedSpace;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.runtime.WorkClass;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.Key;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The terms of this node's SPO rows, on disk in the order of those rows, so that the terms of a
 * subject cost one page. They are derived from the lexicon for the keys and columns that queries
 * read, within a share of the free disk, and again after each start. A reply leaves out what they
 * lack. See journal/row-terms.md. Thread-safe.
 */
public final class RowTermStore implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RowTermStore.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final Duration DISK_RETRY_INTERVAL = Duration.ofSeconds(30);
  private static final int MAX_ATTACHMENT_BYTES = 256 << 10;

  /** A fetch of missing terms may call every replica group, so they are collected for a while. */
  private static final int STEPS_PER_FETCH = 10;

  /** Every node soon knows the first templates, which it fetches in one call. */
  private static final int COMMON_TEMPLATE_COUNT = 256;

  private final RowTerms rowTerms;
  private final ExtentTable extents = new ExtentTable();
  private final TermDemand demand = new TermDemand();
  private final Deadline lifetime = Deadline.createUnlimited();
  private final WorkAccount workAccount;
  private final Thread thread;

  /** Keeps the terms in temporary files in {@code directory}. */
  public RowTermStore(Gateway gateway, Path directory) {
    this(gateway, directory, gateway.getDerivedSpace());
  }

  /** Like the other form, within another {@code space}. */
  public RowTermStore(Gateway gateway, Path directory, DerivedSpace space) {
    rowTerms = gateway.getTermResolver().getRowTerms();
    workAccount = gateway.getBackgroundScheduler().getAccount(WorkClass.ROW_TERMS);

    // A background thread could be preempted for long while it holds a lock that replies need.
    thread =
        ThreadClass.REQUEST
            .createDaemonFactory("row-terms-")
            .newThread(() -> maintainUntilClosed(gateway, directory, space));
    thread.start();
  }

  /** Returns the minted ID whose term a node needs to decode {@code id}, or 0 if there is none. */
  static long getStoredId(long id) {
    if (TermIds.isTemplated(id) && IriTemplates.getTemplateIndex(id) >= COMMON_TEMPLATE_COUNT) {
      return IriTemplates.getTemplateId(id);
    }
    return TermIds.isMinted(id) ? id : TermIds.UNBOUND;
  }

  public AttachmentBuilder startAttachment() {
    return new AttachmentBuilder();
  }

  @Override
  public void close() {
    lifetime.cancel();
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void maintainUntilClosed(Gateway gateway, Path directory, DerivedSpace space) {
    try (MemoryAccount memory = gateway.getMemory().getSystemAccount().openChild("row terms")) {
      ExtentMaintainer maintainer =
          new ExtentMaintainer(gateway, directory, space, extents, demand, memory, lifetime);
      for (long stepCount = 0; ; stepCount++) {
        if (stepCount % STEPS_PER_FETCH == 0) {
          rowTerms.loadRecentTerms(demand.takeMissingIds());
        }
        Thread.sleep(buildExtents(maintainer));
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    } finally {
      extents.evictExtents(0);
    }
  }

  /** Works for about one interval at most, and returns the length of the pause that follows. */
  private Duration buildExtents(ExtentMaintainer maintainer) throws InterruptedException {
    try {
      long endNanos = System.nanoTime() + INTERVAL.toNanos();
      maintainer.removeExtents();
      boolean hasWork = demand.hasMissedKey();
      while (hasWork) {
        long startNanos = System.nanoTime();
        long delayNanos = workAccount.getDelayNanos();
        if (startNanos + delayNanos - endNanos >= 0) {
          return Duration.ofNanos(Math.max(0, endNanos - startNanos));
        }
        Thread.sleep(Duration.ofNanos(delayNanos));
        hasWork = maintainer.buildNextExtent();
        if (hasWork) {
          workAccount.chargeNanos(System.nanoTime() - startNanos - delayNanos);
        }
      }
    } catch (IOException failure) {
      LOGGER.debug("cannot write row terms", failure);
      return DISK_RETRY_INTERVAL;
    } catch (RuntimeException failure) {
      LOGGER.debug("cannot read rows or their terms", failure);
    }
    return INTERVAL;
  }

  /** Collects the terms of one reply. Used by one thread. */
  public final class AttachmentBuilder {
    private final LongOpenHashSet requestedIds = new LongOpenHashSet();
    private final IntSet columnIndexes = new IntOpenHashSet();
    private final LongArrayList ids = new LongArrayList();
    private final TermBatchBuilder terms = new TermBatchBuilder(8, 256);
    private @Nullable TermPage page;
    private int pageIndex = -1;
    private @Nullable Extent lastExtent;
    private @Nullable Key missedKey;
    private int missCount;

    /** Adds the term of {@code rowId}, which is the subject or object of the row {@code key}. */
    public void addTerm(Key key, long rowId) {
      long id = getStoredId(rowId);
      if (id == TermIds.UNBOUND
          || terms.getSizeInBytes() >= MAX_ATTACHMENT_BYTES
          || !requestedIds.add(id)) {
        return;
      }
      int columnIndex = TermColumns.computeIndex(key, rowId == key.first());
      columnIndexes.add(columnIndex);
      Extent extent = findExtent(key);
      if (extent == null || !extent.columns().indexes().get(columnIndex)) {
        sampleMiss(key);
        return;
      }
      byte[] encoded = readPage(extent, key).findTerm(id);
      int length =
          encoded == null
              ? rowTerms.copyRecentTerm(id, terms)
              : encoded.length == 0 ? 0 : extent.decoder().decodeTerm(encoded, terms);
      if (length > 0) {
        ids.add(id);
        terms.finishTerm();
      } else if (length < 0 && demand.addMissingId(id)) {
        extent.missCount().incrementAndGet();
        sampleMiss(key);
      }
    }

    public RowTerms.Attachment buildAttachment() {
      if (!columnIndexes.isEmpty()) {
        demand.addReply(columnIndexes);
      }
      if (missedKey != null) {
        demand.addMissedKey(missedKey);
      }
      return ids.isEmpty()
          ? RowTerms.Attachment.EMPTY
          : new RowTerms.Attachment(ids.toLongArray(), terms.build());
    }

    /** Keeps each missed key of the reply with the same probability. */
    private void sampleMiss(Key key) {
      if (ThreadLocalRandom.current().nextInt(++missCount) == 0) {
        missedKey = key;
      }
    }

    private @Nullable Extent findExtent(Key key) {
      if (lastExtent == null || !lastExtent.interval().contains(key)) {
        lastExtent = extents.findExtent(key);
        pageIndex = -1;
      }
      return lastExtent;
    }

    private TermPage readPage(Extent extent, Key key) {
      page = page == null ? new TermPage() : page;
      int newPageIndex = extent.findPageIndex(key);
      if (newPageIndex != pageIndex) {
        pageIndex = newPageIndex;
        extent.lastReadTick().lazySet(demand.getMissCount());
        extent.file().readPage(pageIndex, page);
      }
      return page;
    }
  }
}
