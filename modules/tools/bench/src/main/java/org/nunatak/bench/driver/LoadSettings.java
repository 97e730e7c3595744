package org.nunatak.bench.driver;

import static com.google.common.base.Preconditions.checkArgument;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bulk load stream, which loads one nightly delta after another.
 *
 * @param urls Graph Store Protocol URLs to POST each delta to, unless there is a command
 * @param command a shell command that loads the delta that its environment describes
 * @param triplesPerSecond the offered rate, or 0 for no limit
 */
public record LoadSettings(List<URI> urls, @Nullable String command, double triplesPerSecond) {
  public LoadSettings {
    checkArgument(
        urls.isEmpty() != (command == null),
        "the load stream needs either --load-url or --load-command");
  }
}
