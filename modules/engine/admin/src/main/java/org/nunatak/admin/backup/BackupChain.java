package org.nunatak.admin.backup;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.StoreException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The backups in one location. Backup N, from 1, is {@code N.manifest} and the objects in {@code
 * N/}. It may need those of all earlier backups. The first ones may be a {@link LegacyChain}.
 */
record BackupChain(ObjectStore store) {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupChain.class);

  static String getManifestName(int number) {
    return number + ".manifest";
  }

  /** Returns the number of the last complete backup, or 0. */
  int getBackupCount() {
    return store.listNames("").stream()
        .filter(name -> name.matches("[0-9]{1,9}\\.manifest"))
        .mapToInt(name -> Integer.parseInt(name, 0, name.indexOf('.'), 10))
        .max()
        .orElse(0);
  }

  /**
   * Records that the manifest of backup {@code number} is stored, so that its loss leaves a trace.
   */
  void storeReceipt(int number) {
    store.createObject(getReceiptName(number), new byte[0]);
  }

  /** Fails if a later backup than {@code backupCount}, the listed number, has lost its manifest. */
  void checkLastManifest(int backupCount) {
    int number = backupCount + 1;
    if (store.hasObject(getReceiptName(number)) && !store.hasObject(getManifestName(number))) {
      throw new CorruptDataException(
          "%s has lost %s; put it back, or give up that backup by deleting %d/"
              .formatted(store, getManifestName(number), number));
    }
  }

  private static String getReceiptName(int number) {
    return number + "/receipt";
  }

  /** Returns null for number 0, and for a backup of a {@link LegacyChain}. */
  @Nullable Manifest findManifest(int number) {
    if (number == 0) {
      return null;
    }
    String name = getManifestName(number);
    byte[] contents = number < 0 ? null : store.readObject(name);
    if (contents == null) {
      throw new CorruptDataException("backup %d is missing from %s".formatted(number, store));
    }
    return LegacyChain.isManifest(contents) ? null : Manifest.FORMAT.decodeValue(contents, name);
  }

  /** Like {@link #findManifest}, for the backup that a new one extends. */
  @Nullable Manifest findBaseManifest(int number) {
    try {
      return findManifest(number);
    } catch (CorruptDataException failure) {
      throw createExtensionError(failure);
    }
  }

  Manifest readManifest(int number) {
    Manifest manifest = findManifest(number);
    if (manifest == null) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          number == 0
              ? store + " holds no backup"
              : "a release before 0.4.0 wrote backup %d; use it from a directory, without --shared"
                  .formatted(number));
    }
    return manifest;
  }

  BackupSummary readSummary(int number) {
    Manifest manifest = readManifest(number);
    return BackupSummary.createSummary(
        number, manifest.snapshot(), manifest.byteCount(), manifest.attribution());
  }

  /** Returns the indexes of all backups but those of a {@link LegacyChain}. */
  List<String> listIndexNames() {
    return listIndexNames(getBackupCount());
  }

  /**
   * Returns the indexes of the backups before {@code baseNumber} that {@code base}, which has that
   * number, does not use. Fails if one of their manifests is missing or damaged.
   */
  List<String> listSupersededIndexNames(int baseNumber, Manifest base) {
    Set<String> baseNames = Set.copyOf(base.listIndexNames());
    try {
      return listIndexNames(baseNumber - 1).stream()
          .filter(name -> !baseNames.contains(name))
          .toList();
    } catch (CorruptDataException failure) {
      throw createExtensionError(failure);
    }
  }

  private List<String> listIndexNames(int lastNumber) {
    return IntStream.rangeClosed(1, lastNumber)
        .mapToObj(this::findManifest)
        .filter(Objects::nonNull)
        .flatMap(manifest -> manifest.listIndexNames().stream())
        .distinct()
        .toList();
  }

  /**
   * Returns the last backup with an intact manifest that meets {@code condition}. If there is none,
   * a missing or damaged manifest fails the search, because it may have met {@code condition}.
   */
  OptionalInt findLastBackup(Predicate<Manifest> condition) {
    CorruptDataException manifestFailure = null;
    for (int number = getBackupCount(); number > 0; number--) {
      Manifest manifest;
      try {
        manifest = findManifest(number);
      } catch (CorruptDataException failure) {
        LOGGER.warn("skipping backup {} of {}: {}", number, store, failure.getMessage());
        manifestFailure = failure;
        continue;
      }
      if (manifest != null && condition.test(manifest)) {
        return OptionalInt.of(number);
      }
    }
    if (manifestFailure != null) {
      throw manifestFailure;
    }
    return OptionalInt.empty();
  }

  /** Returns, for each snapshot whose statements a backup holds, the number of such a backup. */
  Map<Long, Integer> getBackupNumbersByTimestamp() {
    Map<Long, Integer> numbersByTimestamp = new HashMap<>();
    for (int number = getBackupCount(); number > 0; number--) {
      Manifest manifest = findManifest(number);
      if (manifest != null) {
        for (long timestamp : manifest.getContentsByTimestamp().keySet()) {
          numbersByTimestamp.putIfAbsent(timestamp, number);
        }
      }
    }
    return numbersByTimestamp;
  }

  static CorruptDataException createExtensionError(CorruptDataException cause) {
    return new CorruptDataException(
        cause.getMessage()
            + "; not all backups of this chain can be restored, so use another directory",
        cause);
  }
}
