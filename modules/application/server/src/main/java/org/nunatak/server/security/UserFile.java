package org.nunatak.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.files.TextFiles;
import org.nunatak.server.http.AccessPolicy;
import org.nunatak.server.http.Principal;
import org.nunatak.server.http.Role;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The users of a cluster, one per line: {@code NAME ROLE SHA-256-OF-TOKEN}. Tokens are 256 random
 * bits, so a fast hash protects them and authentication costs no more than a lookup.
 */
public final class UserFile implements AccessPolicy.Authenticator {
  private static final Logger LOGGER = LoggerFactory.getLogger(UserFile.class);
  private static final Splitter FIELD_SPLITTER = Splitter.onPattern("\\s+");
  private static final int TOKEN_BYTES = 32;

  private final Path file;
  private volatile Map<String, Principal> principalsByHash;
  private FileTime modificationTime;

  UserFile(Path file) throws IOException {
    this.file = file;
    modificationTime = Files.getLastModifiedTime(file);
    principalsByHash = readUsers(file);
  }

  @Override
  public @Nullable Principal findPrincipal(String token) {
    return principalsByHash.get(hashToken(token));
  }

  /** Reads the file again if it has changed. An invalid file leaves the users as they are. */
  public synchronized void reloadIfChanged() {
    try {
      FileTime currentTime = Files.getLastModifiedTime(file);
      if (!currentTime.equals(modificationTime)) {
        modificationTime = currentTime;
        principalsByHash = readUsers(file);
        LOGGER.info("Reloaded {} users from {}", principalsByHash.size(), file);
      }
    } catch (IOException e) {
      LOGGER.warn("Keeping the previous users: {}", e.toString());
    }
  }

  /** Adds a user, or replaces the one with the same name, and returns the new token. */
  static String addUser(Path file, Principal user) throws IOException {
    checkArgument(
        user.name().matches("\\w[\\w.@-]{0,63}"),
        "user name '%s' must be 1 to 64 letters, digits or characters of _.@-",
        user.name());
    byte[] secret = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(secret);
    String token = "nunatak_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
    List<String> lines =
        Files.exists(file) ? readLinesExcept(file, user.name()) : new ArrayList<>();
    lines.add(user.name() + " " + user.role() + " " + hashToken(token));
    writeLines(file, lines);
    return token;
  }

  static void removeUser(Path file, String name) throws IOException {
    checkArgument(
        readUsers(file).values().stream().anyMatch(user -> user.name().equals(name)),
        "%s has no user %s",
        file,
        name);
    writeLines(file, readLinesExcept(file, name));
  }

  private static List<String> readLinesExcept(Path file, String name) throws IOException {
    return TextFiles.readText(file)
        .lines()
        .filter(line -> !FIELD_SPLITTER.splitToList(line.strip()).getFirst().equals(name))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static void writeLines(Path file, List<String> lines) throws IOException {
    TextFiles.writePrivateText(file, String.join("\n", lines) + "\n");
  }

  private static Map<String, Principal> readUsers(Path file) throws IOException {
    Map<String, Principal> users = new HashMap<>();
    int lineNumber = 0;
    for (String line : TextFiles.readText(file).lines().map(String::strip).toList()) {
      lineNumber++;
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      if (!line.matches("\\S+\\s+(none|read|write|admin)\\s+[0-9a-f]{64}")) {
        throw new IOException(
            "%s, line %d: expected a name, a role (read, write or admin) and a SHA-256 hash"
                .formatted(file, lineNumber));
      }
      List<String> fields = FIELD_SPLITTER.splitToList(line);
      users.put(
          fields.get(2),
          new Principal(fields.get(0), Role.valueOf(fields.get(1).toUpperCase(Locale.ROOT))));
    }
    return users;
  }

  private static String hashToken(String token) {
    return Hashing.sha256().hashString(token, StandardCharsets.UTF_8).toString();
  }
}
