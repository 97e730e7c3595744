package org.nunatak.admin.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.StoreException;

/** Renaming the root stands for an unmount, which leaves an empty directory that can be written. */
@Timeout(60)
class DirectoryStoreTest {
  private static final byte[] CONTENTS = {1, 2, 3};

  @TempDir Path directory;
  private Path root;
  private ObjectStore store;

  @BeforeEach
  void openMarkedStore() throws IOException {
    root = Files.createDirectory(directory.resolve("root"));
    StorageRoots roots = new StorageRoots(List.of(root.toString()), null);
    roots.openStore(root + "/main").createObject("jobs/marker", CONTENTS);
    store = roots.openStore(new SharedLocation(root + "/main", "jobs/marker"));
  }

  @Test
  void writesNothingToAnotherFileSystem() throws IOException {
    Files.move(root, directory.resolve("storage"));
    Files.createDirectories(root.resolve("main"));
    assertLacksMarker(() -> store.createObject("1/a", CONTENTS));
    assertThat(root.resolve("main")).isEmptyDirectory();
  }

  @Test
  void takesNoUnmountForAnAbsence() throws IOException {
    store.createObject("1/a", CONTENTS);
    assertThat(store.readObject("1/b")).isNull();
    Files.move(root, directory.resolve("storage"));
    Files.createDirectory(root);
    assertLacksMarker(() -> store.readObject("1/a"));
    assertLacksMarker(() -> store.readRange("1/a", 0, 1));
    assertLacksMarker(() -> store.getSize("1/a"));
    assertLacksMarker(() -> store.listNames("1/"));
  }

  @Test
  void confirmsOnlyObjectsBesideTheMarkerDuringRemounts() throws IOException {
    Path mountPoint = Files.createDirectory(directory.resolve("mount-point"));
    Files.createDirectories(mountPoint.resolve("main/1"));
    Path storage = directory.resolve("storage");
    CompletableFuture<List<String>> confirmedNames =
        CompletableFuture.supplyAsync(() -> {
          List<String> names = new ArrayList<>();
          for (int number = 0; names.size() < 30; number++) {
            try {
              store.createObject("1/" + number, CONTENTS);
              names.add(Integer.toString(number));
            } catch (StoreException failure) {
              assertThat(failure.getCode()).isEqualTo(StoreException.Code.UNAVAILABLE);
            }
          }
          return names;
        });
    while (!confirmedNames.isDone()) {
      Files.move(root, storage);
      Files.move(mountPoint, root);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
      Files.move(root, mountPoint);
      Files.move(storage, root);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
    }
    assertThat(store.listNames("1/")).containsAll(confirmedNames.join());
    assertThat(mountPoint.resolve("main/1")).isEmptyDirectory();
  }

  @Test
  void syncsAnObjectThatAnAttemptAdopts() {
    ObjectFormat<Long> format =
        new ObjectFormat<>(new FileFormat("test", 1), Codecs.of(Long.class));
    format.createValue(store, "1.manifest", 1L);
    List<String> calledMethods = new ArrayList<>();
    ObjectStore observedStore =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              calledMethods.add(method.getName() + " " + arguments[0]);
              return method.invoke(store, arguments);
            });
    assertThat(format.computeIfAbsent(observedStore, "1.manifest", () -> 2L)).isOne();
    assertThat(calledMethods).contains("syncObject 1.manifest");
  }

  private static void assertLacksMarker(ThrowingCallable operation) {
    assertThatThrownBy(operation)
        .isInstanceOfSatisfying(
            StoreException.class, failure -> assertThat(failure.isTransient()).isTrue())
        .hasMessageContaining("lacks jobs/marker");
  }
}
