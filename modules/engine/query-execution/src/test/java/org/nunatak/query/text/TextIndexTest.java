package org.nunatak.query.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.StringHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.expression.TextFolding;
import org.nunatak.expression.TextPredicate.Fragment;
import org.nunatak.expression.WordQuery;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.LexiconStore;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.SystemEnvironment;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;
import org.nunatak.term.TermNodes;

/** Compares searches with a scan of a list, at every stage of building the index. */
class TextIndexTest {
  private static final List<String> SYLLABLES =
      List.of(
          "ab", "ab", "ab", "ba", "K", "in", "ase", " ", "é", "Ж", "😀", "1", "27", "xq", "-", " ",
          "酶");

  private static final List<String> SEARCH_TEMPLATES =
      List.of(
          "%s",
          "%s*",
          "%s-%s",
          "%s-%s-%s",
          "%s-%s*",
          "%s %s %s",
          "%s %<s %s",
          "%s AND %s",
          "+%s %s*",
          "%s -%s",
          "%s -%<s-%s",
          "%s -(%s -%s-ab)",
          "(%s %s-ab) AND %s*",
          "%s-%s %s");

  @TempDir Path directory;

  private final Random random = new Random(1);
  private final Map<Long, String> foldedTextsById = new HashMap<>();
  private SystemEnvironment environment;
  private Lexicon lexicon;
  private TextIndex index;
  private Runnable stepListener = () -> {};

  @BeforeEach
  void openIndex() {
    environment = new SystemEnvironment(directory.resolve("lexicon"));
    lexicon = LexiconStore.open(environment, environment.getDisk(), 64 << 20);
    index = createIndex();
  }

  @AfterEach
  void closeLexicon() {
    index.closeFiles();
    lexicon.close();
    environment.close();
  }

  @Test
  void findsWhatScanFinds() throws IOException {
    for (int termCount :
        new int[] {10, 1500, 100, 3000, 150_000, 2000, 63, 70_000, 5, 5, 5, 5, 5, 5, 5, 5}) {
      addTerms(termCount);
      do {
        checkSearches();
      } while (index.addSegment(selectAllShards()));
      assertThat(index.countUnindexedTerms(selectAllShards())).isZero();
    }
  }

  @Test
  void aStandbyContinuesItsOwnSegmentsWithCopiedOnes() throws IOException {
    addTerms(40_000);
    List<SharedSegment> segments = buildSharedSegments();
    SharedSegment.Description third = segments.get(2).description();
    assertThat(index.importSegment(segments.get(2))).isFalse();
    while (third.countPrecedingTerms(index.getTermCounts()) > 0) {
      assertThat(index.addSegment(selectAllShards(), shard -> third.start().termCounts()[shard]))
          .isTrue();
    }
    for (SharedSegment segment : segments.subList(2, segments.size())) {
      assertThat(index.importSegment(segment)).isTrue();
      assertThat(index.importSegment(segment)).isFalse();
      checkSearches();
    }
    index.commitVersion();
    reopenIndex();
    assertThat(index.countUnindexedTerms(selectAllShards())).isZero();
    assertThat(findInvalidShards()).isEmpty();
    checkSearches();
    checkRanking("ab k");
  }

  @Test
  void aStandbyFindsThePartsOfWordsThatAreFrequentOnlyOnThePrimary() throws IOException {
    addNodes(
        IntStream.range(0, 200)
            .mapToObj(number -> NodeFactory.createLiteralString("phosphorylation " + number))
            .toList());
    assertThat(index.importSegment(buildSharedSegments().getFirst())).isTrue();
    assertThat(searchShards(new Fragment("sphoryl", false, false), selectAllShards(), 1 << 20))
        .isNotNull()
        .hasSize(2 * 200);
  }

  @Test
  void aStandbyRefusesASegmentOfTermsThatItsLexiconLacks() throws IOException {
    addTerms(2000);
    SharedSegment segment = buildSharedSegments().getFirst();
    lexicon.dropShard(7);
    assertThat(index.importSegment(segment)).isFalse();
  }

  private List<SharedSegment> buildSharedSegments() throws IOException {
    TextIndex primary =
        new TextIndex(
            lexicon,
            directory.resolve("primary"),
            1 << 18,
            new NodeMemory(1 << 30).getSystemAccount(),
            () -> {});
    List<SharedSegment> segments = new ArrayList<>();
    while (primary.countUnindexedTerms(selectAllShards()) > 0) {
      primary.addSharedSegment(selectAllShards(), segments::add);
    }
    primary.closeFiles();
    return segments;
  }

  @Test
  void ranksAsScanRanks() throws IOException {
    for (int termCount : new int[] {300, 6000, 20, 3000}) {
      addTerms(termCount);
      do {
        for (String template : SEARCH_TEMPLATES) {
          checkRanking(template.formatted(generateWord(), generateWord(), generateWord()));
        }
      } while (index.addSegment(selectAllShards()));
    }
  }

  @Test
  void mergesSegmentsWithoutStringsAndSkipsBlankNodes() throws IOException {
    for (int round = 0; round < 12; round++) {
      lexicon.intern(TermBatch.fromNodes(List.of(NodeFactory.createBlankNode("node" + round))));
      assertThat(index.addSegment(selectAllShards())).isTrue();
      addNodes(List.of(NodeFactory.createURI(generateText(14) + round + "/")));
      assertThat(index.addSegment(selectAllShards())).isTrue();
      addTerms(100);
      assertThat(index.addSegment(selectAllShards())).isTrue();
      checkSearches();
      checkRanking("ab k");
    }
    assertThat(index.countUnindexedTerms(selectAllShards())).isZero();
  }

  @Test
  void wordsWithEqualTokensStayDistinct() throws IOException {
    String word = "x".repeat(Tokens.MAX_WORD_BYTES - 1);
    List<String> words = List.of(word, word + "a", word + "ab", word + "ж", word + "з");
    addNodes(words.stream().map(NodeFactory::createLiteralString).toList());
    index.addSegment(selectAllShards());
    for (String text : words) {
      checkRanking(text);
      checkRanking(text + "*");
      checkRanking("x* -" + text);
    }
  }

  @Test
  void staysExactWhenShardIsDroppedAndRefilled() throws IOException {
    addTerms(5000);
    index.addSegment(selectAllShards());
    TermBatch shard = lexicon.readTerms(7, 0, Integer.MAX_VALUE);
    lexicon.dropShard(7);
    assertThat(index.addSegment(selectAllShards())).isFalse();
    lexicon.intern(shard);
    addTerms(5000);
    index.addSegment(selectAllShards());
    checkSearches();
  }

  @Test
  void reopensItsLastCommitAndExtendsIt() throws IOException {
    buildCommittedIndex(5000);
    addTerms(1000);
    long unindexedTermCount = index.countUnindexedTerms(selectAllShards());
    index.addSegment(selectAllShards());

    reopenIndex();

    assertThat(index.countUnindexedTerms(selectAllShards())).isEqualTo(unindexedTermCount);
    checkSearches();
    assertThat(index.addSegment(selectAllShards())).isTrue();
    assertThat(findInvalidShards()).isEmpty();
    checkSearches();
  }

  @Test
  void detectsAndReindexesRolledBackAndDivergedShard() throws IOException {
    buildCommittedIndex(5000);
    assertThat(findInvalidShards()).isEmpty();
    TermBatch shard = lexicon.readTerms(7, 0, Integer.MAX_VALUE);

    lexicon.dropShard(7);
    foldedTextsById.keySet().removeIf(id -> TermIds.getShard(id) == 7);
    lexicon.intern(shard.viewTerm(0));
    assertThat(findInvalidShards()).containsExactly(7);

    lexicon.intern(shard.viewTerm(2));
    addNodes(IntStream.range(0, shard.getCount()).mapToObj(shard::getNode).toList());
    reopenIndex();
    index.addSegment(selectAllShards());
    assertThat(findInvalidShards()).containsExactly(7);

    index.removeInvalidShards(selectAllShards());
    assertThat(index.countUnindexedTerms(selectAllShards())).isEqualTo(shard.getCount());
    index.addSegment(selectAllShards());
    assertThat(findInvalidShards()).isEmpty();
    checkSearches();
    checkRanking("a*");
  }

  @Test
  void detectsShardThatDivergesWhileItsNewTermsAreIndexed() throws IOException {
    buildCommittedIndex(5000);
    TermBatch indexedTerms = lexicon.readTerms(7, 0, Integer.MAX_VALUE);
    addTerms(5000);
    assertThat(lexicon.getTermCount(7)).isGreaterThan(indexedTerms.getCount());

    try (IndexVersion previous = index.acquireVersion()) {
      stepListener =
          () -> {
            lexicon.dropShard(7);
            lexicon.intern(indexedTerms);
            assertThat(previous.findInvalidShards(lexicon, selectAllShards()).isEmpty()).isTrue();
          };
      index.addSegment(selectAllShards());
    }

    assertThat(findInvalidShards()).containsExactly(7);
  }

  @Test
  void removesShardThatHasLeft() throws IOException {
    buildCommittedIndex(2000);
    long expectedCount = foldedTextsById.size() - lexicon.getTermCount(7);
    BitSet shards = selectAllShards();
    shards.clear(7);

    index.retainShards(shards);

    try (IndexVersion version = index.acquireVersion()) {
      assertThat(version.reader().numDocs()).isEqualTo(expectedCount);
    }
  }

  @Test
  void staysExactWhenItShrinksAndGrowsAgain() throws IOException {
    buildCommittedIndex(150_000);
    long byteLimit = index.getFileBytes() / 2;

    index.shrinkFiles(selectAllShards(), byteLimit);

    assertThat(index.getFileBytes()).isBetween(byteLimit / 2, byteLimit);
    assertThat(findInvalidShards()).isEmpty();
    checkSearches();
    assertThat(index.addSegment(selectAllShards())).isTrue();
    checkSearches();

    index.shrinkFiles(selectAllShards(), 0);
    assertThat(directory.resolve("index")).isEmptyDirectory();
    checkSearches();
  }

  @Test
  void staysExactWhenNoFileCanBeWritten() throws IOException {
    Files.createFile(directory.resolve("index"));
    addTerms(100_000);
    assertThatThrownBy(() -> index.addSegment(selectAllShards())).isInstanceOf(IOException.class);
    checkSearches();
  }

  @Test
  void damageOfOpenFilesGivesTheRightMatchesOrAnException() throws IOException {
    List<Long> expectedResults = buildIndexToDamage();
    int failureCount = 0;
    for (Path path : MoreFiles.listFiles(directory.resolve("index"))) {
      byte[] contents = Files.readAllBytes(path);
      try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
        for (int offset = 0; offset < contents.length; offset += Long.BYTES) {
          int length = Math.min(Long.BYTES, contents.length - offset);
          file.write(ByteBuffer.allocate(length), offset);
          failureCount += detectsDamage(expectedResults) ? 1 : 0;
          file.write(ByteBuffer.wrap(contents, offset, length), offset);
        }
      }
    }
    assertThat(failureCount).isPositive();
    assertThat(detectsDamage(expectedResults)).isFalse();
  }

  @Test
  void damageOfClosedFilesGivesTheRightMatchesOrAnException() throws IOException {
    List<Long> expectedResults = buildIndexToDamage();
    Map<Path, byte[]> contentsByFile = new TreeMap<>();
    for (Path file : MoreFiles.listFiles(directory.resolve("index"))) {
      contentsByFile.put(file, Files.readAllBytes(file));
    }
    int failureCount = 0;
    for (Map.Entry<Path, byte[]> file : contentsByFile.entrySet()) {
      // Reopening takes milliseconds. This stride hits each checksummed block at least twice.
      for (int offset = 0; offset < file.getValue().length; offset += 61) {
        index.deleteFiles();
        for (Map.Entry<Path, byte[]> intactFile : contentsByFile.entrySet()) {
          Files.write(intactFile.getKey(), intactFile.getValue());
        }
        byte[] damaged = file.getValue().clone();
        damaged[offset] ^= 1;
        Files.write(file.getKey(), offset % 7 == 0 ? Arrays.copyOf(damaged, offset) : damaged);
        reopenIndex();
        failureCount += detectsDamage(expectedResults) ? 1 : 0;
      }
    }
    assertThat(failureCount).isPositive();

    index.deleteFiles();
    do {
      checkSearches();
    } while (index.addSegment(selectAllShards()));
  }

  @Test
  void searchStopsAtItsDeadline() throws IOException {
    buildCommittedIndex(1500);
    WordSearch search =
        new WordSearch(
            new WordQuery.Source("ab", "JENA"),
            WordSearch.ALL_PHRASES,
            "",
            new int[0],
            Long.MAX_VALUE,
            100,
            1);
    try (IndexVersion version = index.acquireVersion()) {
      ShardReader reader =
          new ShardReader(
              lexicon, version, selectAllShards(), new Deadline(Duration.ofSeconds(-1)));

      assertThatThrownBy(
              () -> WordRanker.findHits(List.of(reader), List.of(search), 1, Runnable::run))
          .isInstanceOfSatisfying(
              StoreException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(StoreException.Code.TIMEOUT));
    }
  }

  @Test
  void blockOfAnotherFileFailsItsChecksum() throws IOException {
    Path path = directory.resolve("checked");
    try (Directory files = new CheckedDirectory(new MMapDirectory(path), () -> {})) {
      for (String name : List.of("first", "second")) {
        try (IndexOutput output = files.createOutput(name, IOContext.DEFAULT)) {
          CodecUtil.writeIndexHeader(output, "test", 1, StringHelper.randomId(), "");
          byte[] contents = new byte[1024];
          random.nextBytes(contents);
          output.writeBytes(contents, contents.length);
        }
      }
      byte[] mixed = Files.readAllBytes(path.resolve("first"));
      System.arraycopy(Files.readAllBytes(path.resolve("second")), 512, mixed, 512, 512);
      Files.write(path.resolve("first"), mixed);

      try (IndexInput input = files.openInput("first", IOContext.DEFAULT)) {
        assertThatThrownBy(() -> input.readBytes(new byte[1024], 0, 1024))
            .isInstanceOf(CorruptIndexException.class);
      }
    }
  }

  @Test
  void templatesBeyondTheLimitHaveNoIds() {
    long counter = IriTemplates.MAX_TEMPLATE_COUNT + 5;
    LongArrayList bounds = new LongArrayList();

    ShardReader.addNewestTerms(Tokens.TEMPLATE_FIELD, counter, bounds);
    ShardReader.addBounds(TermIds.createMintedId(TermKind.TEMPLATE, counter, 0), bounds);

    assertThat(bounds.toLongArray()).isEmpty();
  }

  @Test
  void searchForIrisIsNotLimitedByLiterals() throws IOException {
    Node iri = NodeFactory.createURI("urn:ProteinKinase");
    long id = lexicon.intern(TermBatch.fromNodes(List.of(iri)))[0];
    for (XSDDatatype type : List.of(XSDDatatype.XSDstring, XSDDatatype.XSDtoken)) {
      addNodes(
          IntStream.range(0, 500)
              .mapToObj(number -> NodeFactory.createLiteralDT("kinase " + number, type))
              .toList());
    }
    TextQuery query =
        TextQuery.createQuery(
            List.of(List.of(new Fragment("kinase", false, false))), TextSearch.Scope.IRIS);
    do {
      try (IndexVersion version = index.acquireVersion()) {
        ShardReader reader =
            new ShardReader(lexicon, version, selectAllShards(), Deadline.createUnlimited());
        assertThat(FragmentMatcher.findMatches(reader, query, 10)).containsExactly(id, id + 1);
      }
    } while (index.addSegment(selectAllShards()));
  }

  @Test
  void overlongTermIsAlwaysCandidate() throws IOException {
    Node overlong = NodeFactory.createLiteralString("z".repeat(1 << 20));
    long id = lexicon.intern(TermBatch.fromNodes(List.of(overlong)))[0];
    addTerms(2000);
    do {
      assertThat(searchShards(new Fragment("zzz", false, false), selectAllShards(), 10))
          .containsExactly(id, id + 1);
    } while (index.addSegment(selectAllShards()));
  }

  @Test
  void findsTemplatesWhoseIrisCanMatch() throws IOException {
    TermBatchBuilder templates = new TermBatchBuilder();
    for (String iri : List.of("urn:gene:GENE12", "urn:go:GO_007")) {
      byte[] term = TermNodes.toBytes(NodeFactory.createURI(iri));
      int numberStart = IriTemplates.findNumberStart(term, 0, term.length);
      IriTemplates.addTemplate(templates, term, 0, numberStart, term.length);
    }
    lexicon.intern(templates.build());
    addTerms(2000);
    long[] starts = LongStream.range(0, 3).map(IriTemplates::getFirstId).toArray();
    do {
      assertThat(searchShards(new Fragment("o_09", false, true), selectAllShards(), 10))
          .containsExactly(starts[1], starts[2]);
      assertThat(searchShards(new Fragment("URN:GE", true, false), selectAllShards(), 10))
          .containsExactly(starts[0], starts[1]);
      // The index omits this trigram, so all indexed IRIs are candidates as well.
      LongArrayList iriBounds = new LongArrayList();
      if (index.countUnindexedTerms(selectAllShards()) == 0) {
        ShardReader.addNewestTerms(Tokens.OTHER_FIELD, 0, iriBounds);
      }
      assertThat(searchShards(new Fragment("909", false, false), selectAllShards(), 10))
          .containsExactly(
              Longs.concat(
                  iriBounds.toLongArray(),
                  new long[] {starts[0], starts[1], starts[1], starts[2]}));
      assertThat(searchShards(new Fragment("908", false, false), selectAllShards(), 10))
          .containsExactly(starts[0], starts[1], starts[1], starts[2]);
      assertThat(searchShards(new Fragment("gene9x", false, false), selectAllShards(), 10))
          .isEmpty();
    } while (index.addSegment(selectAllShards()));
  }

  @Test
  void frequentFragmentHasTooManyMatches() throws IOException {
    addTerms(5000);
    do {
      assertThat(searchShards(new Fragment("aba", false, false), selectAllShards(), 100)).isNull();
    } while (index.addSegment(selectAllShards()));
  }

  /** The case variants of regular expressions are the characters with an equal LCASE or UCASE. */
  @Test
  void foldingIsInvariantUnderCaseConversion() {
    List<String> differences = new ArrayList<>();
    for (int codePoint = 0; codePoint < 0x20000; codePoint++) {
      String character = Character.toString(codePoint);
      for (String text : List.of(character, "Α" + character, character + "Σ")) {
        String folded = FoldedText.foldCharacters(text);
        if (!folded.equals(FoldedText.foldCharacters(text.toLowerCase(Locale.ROOT)))
            || !folded.equals(FoldedText.foldCharacters(text.toUpperCase(Locale.ROOT)))
            || !folded.contains(FoldedText.foldCharacters(character))) {
          differences.add(text);
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  private void addTerms(int count) {
    List<Node> nodes = new ArrayList<>();
    for (int element = 0; element < count; element++) {
      String text = generateText(14);
      nodes.add(
          switch (random.nextInt(4)) {
            case 0 -> NodeFactory.createURI(text + "/");
            case 1 -> NodeFactory.createLiteralLang(text, "ab");
            default -> NodeFactory.createLiteralString(text);
          });
    }
    addNodes(nodes);
  }

  private void addNodes(List<Node> nodes) {
    long[] ids = lexicon.intern(TermBatch.fromNodes(nodes));
    for (int element = 0; element < ids.length; element++) {
      Node node = nodes.get(element);
      String text = node.isURI() ? node.getURI() : node.getLiteralLexicalForm();
      foldedTextsById.put(ids[element], text.toLowerCase(Locale.ROOT).replace('é', 'e'));
    }
  }

  private TextIndex createIndex() {
    MemoryAccount memory = new NodeMemory(1 << 30).getSystemAccount();
    return new TextIndex(
        lexicon, directory.resolve("index"), 1 << 18, memory, () -> stepListener.run());
  }

  private void buildCommittedIndex(int termCount) throws IOException {
    addTerms(termCount);
    while (index.addSegment(selectAllShards())) {
      index.commitVersion();
    }
  }

  /** Returns the result of {@link #searchKinase} on the intact index. */
  private List<Long> buildIndexToDamage() throws IOException {
    addNodes(List.of(NodeFactory.createLiteralString("kinase")));
    buildCommittedIndex(1500);
    // Until then, the reader uses a copy of the small segment on the heap.
    reopenIndex();
    List<Long> results = searchKinase();
    assertThat(results).isNotEmpty();
    return results;
  }

  /** Fails unless {@link #searchKinase} reports damage or returns {@code expectedResults}. */
  private boolean detectsDamage(List<Long> expectedResults) {
    try {
      assertThat(searchKinase()).isEqualTo(expectedResults);
      return false;
    } catch (IOException | RuntimeException failure) {
      assertThat(failure).matches(CheckedDirectory::isDamage);
      return true;
    }
  }

  /** Returns the sorted bounds of a substring search, and IDs and ranks of a ranked search. */
  private List<Long> searchKinase() throws IOException {
    long[] bounds = searchShards(new Fragment("Kinase", false, false), selectAllShards(), 1 << 20);
    WordQuery.Source source = new WordQuery.Source("kinase", "JENA");
    WordSearch search =
        new WordSearch(source, WordSearch.ALL_PHRASES, "", new int[] {8}, Long.MAX_VALUE, 100, 1);
    try (IndexVersion version = index.acquireVersion()) {
      List<ShardReader> readers =
          List.of(new ShardReader(lexicon, version, selectAllShards(), Deadline.createUnlimited()));
      WordHits hits = WordRanker.findHits(readers, List.of(search), 1, Runnable::run).getFirst();
      return Arrays.stream(Longs.concat(bounds, hits.ids(), hits.ranks()))
          .sorted()
          .boxed()
          .toList();
    }
  }

  private void reopenIndex() throws IOException {
    index.closeFiles();
    index = createIndex();
    index.openStoredFiles();
  }

  private int[] findInvalidShards() throws IOException {
    try (IndexVersion version = index.acquireVersion()) {
      return version.findInvalidShards(lexicon, selectAllShards()).stream().toArray();
    }
  }

  /** Reads all pages of a search in random shards, and compares each with a scan. */
  private void checkRanking(String text) throws IOException {
    WordQuery.Source source = new WordQuery.Source(text, "JENA");
    WordQuery query = source.parseQuery();
    int[] weights =
        random.ints(random.nextInt(4) == 0 ? 0 : query.phrases().size(), 8, 170).toArray();
    BitSet shards = selectAllShards();
    random.ints(random.nextInt(2) * 200L, 0, TermIds.SHARD_COUNT).forEach(shards::clear);
    Map<Long, Long> expectedRanks = new HashMap<>();
    foldedTextsById.forEach((id, foldedText) -> {
      float score =
          query.computeScore(TextFolding.extractWords(foldedText, () -> {}), weights, () -> {});
      if (score > 0 && TermIds.isLiteral(id) && shards.get(TermIds.getShard(id))) {
        int hash = TermBytes.computeShardedHash(lexicon.getTerms(new long[] {id}, 1), 0);
        expectedRanks.put(id, WordSearch.computeRank(weights.length == 0 ? 1 : score, hash));
      }
    });

    WordSearch search =
        new WordSearch(source, WordSearch.ALL_PHRASES, "", weights, Long.MAX_VALUE, 3, 1);
    try (IndexVersion version = index.acquireVersion()) {
      ShardReader reader = new ShardReader(lexicon, version, shards, Deadline.createUnlimited());
      while (search.rankCeiling() > 0) {
        WordHits page =
            WordRanker.findHits(reader.splitSegments(2000), List.of(search), 1, Runnable::run)
                .getFirst();
        Map<Long, Long> actualRanks =
            IntStream.range(0, page.ids().length)
                .boxed()
                .collect(Collectors.toMap(hit -> page.ids()[hit], hit -> page.ranks()[hit]));
        Range<Long> ranks = Range.closedOpen(page.rankFloor(), search.rankCeiling());
        assertThat(actualRanks).as(text).isEqualTo(Maps.filterValues(expectedRanks, ranks));
        search = search.continueAfter(page, 8 * search.hitCount());
      }
    }
  }

  private String generateWord() {
    List<String> words = List.of("ab", "ab", "abab", "ba", "k", "ase", "é", "ж", "27", "酶");
    return words.get(random.nextInt(words.size()));
  }

  private void checkSearches() throws IOException {
    for (int trial = 0; trial < 12; trial++) {
      String text = generateText(4) + generateText(1) + generateText(1) + generateText(1);
      Fragment fragment = new Fragment(text, random.nextInt(4) == 0, random.nextInt(4) == 0);
      BitSet shards = selectAllShards();
      shards.clear(0, trial % 2 * random.nextInt(TermIds.SHARD_COUNT));
      long[] bounds = searchShards(fragment, shards, 1 << 20);
      String expectedText = text.toLowerCase(Locale.ROOT).replace('é', 'e');
      String markedText =
          (fragment.isAtStart() ? "^" : "") + expectedText + (fragment.isAtEnd() ? "$" : "");
      Set<Long> expectedIds =
          foldedTextsById.entrySet().stream()
              .filter(entry -> entry.getValue().contains(expectedText))
              .filter(entry -> ("^" + entry.getValue() + "$").contains(markedText))
              .map(Map.Entry::getKey)
              .filter(id -> shards.get(TermIds.getShard(id)))
              .collect(Collectors.toSet());
      RangeSet<Long> actualIds = TreeRangeSet.create();
      for (int pair = 0; pair < bounds.length; pair += 2) {
        actualIds.add(Range.closedOpen(bounds[pair], bounds[pair + 1]));
      }
      assertThat(expectedIds).as("%s", fragment).allMatch(actualIds::contains);
      if (index.countUnindexedTerms(selectAllShards()) <= ShardReader.MAX_UNINDEXED_TERM_COUNT) {
        assertThat(
                actualIds.asRanges().stream()
                    .mapToLong(ids -> ids.upperEndpoint() - ids.lowerEndpoint())
                    .sum())
            .as("%s", fragment)
            .isEqualTo(expectedIds.size());
      }
    }
  }

  private long[] searchShards(Fragment fragment, BitSet shards, int matchLimit) throws IOException {
    TextQuery query =
        new TextQuery(List.of(List.of(FoldedText.foldFragment(fragment))), true, false);
    try (IndexVersion version = index.acquireVersion()) {
      return FragmentMatcher.findMatches(
          new ShardReader(lexicon, version, shards, Deadline.createUnlimited()), query, matchLimit);
    }
  }

  private static BitSet selectAllShards() {
    BitSet shards = new BitSet();
    shards.set(0, TermIds.SHARD_COUNT);
    return shards;
  }

  private String generateText(int maxSyllableCount) {
    return random
        .ints(1 + random.nextInt(maxSyllableCount), 0, SYLLABLES.size())
        .mapToObj(SYLLABLES::get)
        .collect(Collectors.joining());
  }
}
