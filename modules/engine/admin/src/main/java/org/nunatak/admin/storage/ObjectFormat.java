package org.nunatak.admin.storage;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.FileFormat;

/** A kind of small object: a {@link FileFormat} whose payload is a zlib-compressed value. */
public record ObjectFormat<T>(FileFormat format, Codec<T> codec) {
  /** Stores {@code value} unless the object exists, and returns whether it did. */
  public boolean createValue(ObjectStore store, String name, T value) {
    try (InputStream payload =
        new DeflaterInputStream(new ByteArrayInputStream(codec.encode(value)))) {
      ByteBuffer file = format.encodeFile(payload.readAllBytes());
      byte[] contents = new byte[file.remaining()];
      file.get(contents);
      return store.createObject(name, contents);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns the durably stored value, which is that of {@code supplier} if there was none. */
  public T computeIfAbsent(ObjectStore store, String name, Supplier<T> supplier) {
    return adoptValue(store, name)
        .orElseGet(() -> {
          T value = supplier.get();
          return createValue(store, name, value) ? value : readValue(store, name);
        });
  }

  /** Returns the value that an earlier attempt has stored, once it is durable. */
  public Optional<T> adoptValue(ObjectStore store, String name) {
    Optional<T> value = findValue(store, name);
    if (value.isPresent()) {
      store.syncObject(name);
    }
    return value;
  }

  public T readValue(ObjectStore store, String name) {
    return findValue(store, name)
        .orElseThrow(
            () -> new CorruptDataException("%s is missing from %s".formatted(name, store)));
  }

  public Optional<T> findValue(ObjectStore store, String name) {
    return Optional.ofNullable(store.readObject(name)).map(contents -> decodeValue(contents, name));
  }

  public T decodeValue(byte[] contents, String name) {
    try (InputStream payload =
        new InflaterInputStream(new ByteArrayInputStream(format.decodeFile(contents, name)))) {
      return codec.decode(payload.readAllBytes());
    } catch (IOException failure) {
      throw new CorruptDataException(name + " is not zlib data", failure);
    }
  }
}
