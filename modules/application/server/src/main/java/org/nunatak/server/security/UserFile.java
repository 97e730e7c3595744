package org.nunatak.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.files.TextFiles;
import org.nunatak.server.http.Principal;
import org.nunatak.server.http.Role;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The users of a cluster, one per line: {@code NAME ROLE SHA-256-OF-TOKEN}. Tokens are 256 random
 * bits, so a fast hash protects them and authentication costs no more than a lookup.
 */
public final class UserFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(UserFile.class);
  private static final Splitter FIELD_SPLITTER = Splitter.onPattern("\\s+");
  private static final Pattern VALID_LINE =
      Pattern.compile("\\S+\\s+(none|restricted|read|write|admin)\\s+[0-9a-f]{64}");
  private static final int TOKEN_BYTES = 32;

  public static final Duration RELOAD_INTERVAL = Duration.ofMillis(500);

  /**
   * A token is valid while one of this many latest reads has it. So a copy in progress locks nobody
   * out, and a removal still takes effect within 2 seconds.
   */
  private static final int RETAINED_READ_COUNT = 3;

  /** The users of the valid lines, and the description of the first error, if there is one. */
  private record Contents(Map<String, Principal> principalsByHash, @Nullable String error) {}

  private final Path file;
  private final Deque<Contents> latestReads = new ArrayDeque<>();
  private volatile Map<String, Principal> principalsByHash = Map.of();
  private volatile Map<String, Role> rolesByName = Map.of();

  /** Throws if the file is unreadable or has an invalid line. */
  UserFile(Path file) throws IOException {
    this.file = file;
    Contents contents = parseUsers(file, decodeText(Files.readAllBytes(file)));
    if (contents.error != null) {
      throw new IOException(contents.error);
    }
    latestReads.add(contents);
    setPrincipals(contents.principalsByHash);
  }

  public @Nullable Principal findPrincipal(String token) {
    return principalsByHash.get(hashToken(token));
  }

  /**
   * Reads the file again, as the caller must every {@link #RELOAD_INTERVAL}. An invalid line grants
   * nothing, and neither does an unreadable file.
   */
  public synchronized void reloadIfChanged() {
    Contents contents = readContents();
    if (!contents.equals(latestReads.getLast())) {
      int userCount = contents.principalsByHash.size();
      if (contents.error == null) {
        LOGGER.info("Reloaded {} users from {}", userCount, file);
      } else {
        LOGGER.warn("Accepting only the {} users on valid lines: {}", userCount, contents.error);
      }
    }
    latestReads.addLast(contents);
    if (latestReads.size() > RETAINED_READ_COUNT) {
      latestReads.removeFirst();
    }
    Map<String, Principal> principals = new HashMap<>();
    latestReads.forEach(read -> principals.putAll(read.principalsByHash));
    setPrincipals(principals);
  }

  public Optional<Role> findRole(String userName) {
    return Optional.ofNullable(rolesByName.get(userName));
  }

  private void setPrincipals(Map<String, Principal> principals) {
    rolesByName =
        principals.values().stream()
            .collect(Collectors.toMap(Principal::name, Principal::role, (first, _) -> first));
    principalsByHash = principals;
  }

  private Contents readContents() {
    try {
      return parseUsers(file, decodeText(Files.readAllBytes(file)));
    } catch (IOException failure) {
      return new Contents(Map.of(), "cannot read %s: %s".formatted(file, failure));
    }
  }

  /** Unlike {@link TextFiles#decodeText}, this lets invalid UTF-8 affect only its own line. */
  private static String decodeText(byte[] bytes) {
    return TextFiles.stripByteOrderMark(new String(bytes, StandardCharsets.UTF_8));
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
        parseUsers(file, decodeText(Files.readAllBytes(file))).principalsByHash.values().stream()
            .anyMatch(user -> user.name().equals(name)),
        "%s has no user %s",
        file,
        name);
    writeLines(file, readLinesExcept(file, name));
  }

  /**
   * Returns the lines with one character per byte, so that invalid UTF-8 is written back unchanged.
   */
  private static List<String> readLinesExcept(Path file, String name) throws IOException {
    return Files.readAllLines(file, ISO_8859_1).stream()
        .filter(line -> !parseName(line.getBytes(ISO_8859_1)).equals(name))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static String parseName(byte[] line) {
    return FIELD_SPLITTER.splitToList(decodeText(line).strip()).getFirst();
  }

  private static void writeLines(Path file, List<String> lines) throws IOException {
    TextFiles.writePrivateText(file, String.join("\n", lines) + "\n", ISO_8859_1);
  }

  private static Contents parseUsers(Path file, String text) {
    String error = null;
    Map<String, Principal> users = new HashMap<>();
    int lineNumber = 0;
    for (String line : text.lines().map(String::strip).toList()) {
      lineNumber++;
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      if (!VALID_LINE.matcher(line).matches()) {
        if (error == null) {
          error =
              "%s, line %d: expected a name, a role (restricted, read, write or admin) and a SHA-256 hash"
                  .formatted(file, lineNumber);
        }
        continue;
      }
      List<String> fields = FIELD_SPLITTER.splitToList(line);
      users.put(
          fields.get(2),
          new Principal(fields.get(0), Role.valueOf(fields.get(1).toUpperCase(Locale.ROOT))));
    }
    return new Contents(users, error);
  }

  private static String hashToken(String token) {
    return Hashing.sha256().hashString(token, StandardCharsets.UTF_8).toString();
  }
}
