package org.nunatak.admin.ingest;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.admin.storage.SharedStore;
import org.nunatak.admin.storage.SharedStore.ObjectInfo;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.load.client.BulkLoad;
import org.nunatak.load.client.StoredInput;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.protocol.Retrier;
import org.nunatak.runtime.StoreException;

/** The files of a load job, with names relative to {@code location}. */
record InputListing(String location, List<ObjectInfo> objects) {
  /** Lists the RDF files of a directory, or one such file. Fails if that could omit statements. */
  static InputListing listInput(StorageRoots roots, String location, Retrier retrier) {
    int nameStart = location.lastIndexOf('/') + 1;
    if (RdfFormat.findByFileName(location.substring(nameStart)) != null
        && roots.containsLocation(location.substring(0, nameStart))) {
      return listFiles(
          roots, location.substring(0, nameStart), location.substring(nameStart), retrier);
    }
    return listFiles(roots, location, "", retrier);
  }

  private static InputListing listFiles(
      StorageRoots roots, String location, String path, Retrier retrier) {
    SharedStore store = roots.openStore(location);
    List<ObjectInfo> objects = new ArrayList<>();
    for (ObjectInfo object : store.listObjects(path)) {
      ObjectStore.checkName(object.name());
      if (RdfFormat.findByFileName(object.name()) != null) {
        objects.add(object);
      } else {
        BulkLoad.checkSkippable(new ObjectInput(store, location, object, retrier));
      }
    }
    if (objects.isEmpty()) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "%s%s is absent, or has no file with the extension of an RDF format"
              .formatted(location, path));
    }
    return new InputListing(location, objects);
  }

  /** Divides the files into up to {@code countLimit} shares of about equal size. */
  List<InputListing> divideFiles(int countLimit) {
    int shareCount = Math.min(countLimit, objects.size());
    List<List<ObjectInfo>> shares =
        Stream.<List<ObjectInfo>>generate(ArrayList::new).limit(shareCount).toList();
    long[] byteCounts = new long[shareCount];
    for (ObjectInfo object :
        objects.stream()
            .sorted(Comparator.comparingLong(ObjectInfo::byteCount).reversed())
            .toList()) {
      int index = Longs.indexOf(byteCounts, Longs.min(byteCounts));
      shares.get(index).add(object);
      byteCounts[index] += object.byteCount() + 1;
    }
    return shares.stream().map(share -> new InputListing(location, share)).toList();
  }

  List<StoredInput> openInputs(StorageRoots roots, Retrier retrier) {
    SharedStore store = roots.openStore(location);
    return objects.stream()
        .<StoredInput>map(object -> new ObjectInput(store, location, object, retrier))
        .toList();
  }
}
