package org.nunatak.query.access;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.nunatak.gateway.read.ReplyAddress;
import org.nunatak.query.access.FetchMessages.Announcement;
import org.nunatak.query.access.FetchMessages.Level;
import org.nunatak.query.access.FetchMessages.Options;
import org.nunatak.query.access.FetchMessages.Reply;
import org.nunatak.query.access.FetchMessages.Request;
import org.nunatak.query.access.FetchMessages.RootRequest;
import org.nunatak.query.access.FetchTree.Task;
import org.nunatak.runtime.ByteReader;
import org.nunatak.runtime.ByteWriter;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.storage.key.IndexOrder;

/** The wire format of {@link FetchMessages}, which is written by hand like {@link PageCodecs}. */
final class FetchCodecs {
  static final Codec<Request> REQUEST =
      PageCodecs.createCodec(
          (request, output) -> new Writer(output).writeRequest(request),
          input -> new Reader(input).readRequest());

  static final Codec<RootRequest> ROOT_REQUEST =
      PageCodecs.createCodec(
          (request, output) -> new Writer(output).writeRootRequest(request),
          input -> new Reader(input).readRootRequest());

  static final Codec<Reply> REPLY =
      PageCodecs.createCodec(
          (reply, output) -> new Writer(output).writeReply(reply),
          input -> new Reader(input).readReply());

  static final Codec<FetchMessages.TermRequest> TERM_REQUEST =
      PageCodecs.createCodec(
          (request, output) -> {
            PageCodecs.writeTerms(request.terms(), output);
            new Writer(output).writeRootRequest(request.root());
          },
          input ->
              new FetchMessages.TermRequest(
                  PageCodecs.readTerms(input), new Reader(input).readRootRequest()));

  static final Codec<FetchMessages.TermReply> TERM_REPLY =
      PageCodecs.createCodec(
          (reply, output) -> {
            output.writeLongs(reply.ids());
            new Writer(output).writeReply(reply.reply());
          },
          input -> new FetchMessages.TermReply(input.readLongs(), new Reader(input).readReply()));

  private static final Codec<ReplyAddress> ADDRESS = Codecs.of(ReplyAddress.class);
  private static final List<IndexOrder> ORDERS = List.of(IndexOrder.values());
  private static final int NEW_TREE = 0;

  private FetchCodecs() {}

  /** Writes each tree once per message, and refers to it by its number from then on. */
  private static final class Writer {
    private final ByteWriter output;
    private final IdentityHashMap<FetchTree, Integer> numbersByTree = new IdentityHashMap<>(8);

    Writer(ByteWriter output) {
      this.output = output;
    }

    void writeRootRequest(RootRequest request) {
      output.writeBytes(ADDRESS.encode(request.address()));
      writeRequest(request.request());
    }

    private void writeTask(Task task) {
      writeTree(task.tree());
      writeIds(task.nodes());
      writeIds(task.visitedNodes());
    }

    void writeRequest(Request request) {
      writeList(request.tasks(), this::writeTask);
      output.writeByte(request.options().needsTerms() ? 1 : 0);
      output.writeVarLong(request.options().replicaCount());
      output.writeVarLong(request.options().hopCount());
    }

    void writeReply(Reply reply) {
      writeList(
          reply.levels(),
          level -> {
            output.writeByte(level.order().ordinal());
            writeIds(level.predicates());
            writeIds(level.nodes());
            PageCodecs.writePage(level.page(), output);
          });
      writeList(
          reply.announcements(),
          announcement -> {
            output.writeSignedVarLong(announcement.ticket());
            output.writeSignedVarLong(announcement.replicaId());
            writeRequest(announcement.request());
          });
      writeList(reply.deferredTasks(), this::writeTask);
      PageCodecs.writeAttachment(reply.terms(), output);
      output.writeVarLong(reply.arrivalHop());
    }

    private void writeTree(FetchTree tree) {
      int number = numbersByTree.getOrDefault(tree, NEW_TREE);
      output.writeVarLong(number);
      if (number != NEW_TREE) {
        return;
      }
      output.writeByte(tree.order().ordinal());
      writeIds(tree.star().predicates());
      writeIds(tree.star().followedPredicates());
      output.writeByte(tree.star().decodesNodes() ? 1 : 0);

      writeList(
          tree.requirements(),
          requirement -> {
            output.writeVarLong(requirement.predicate());
            writeIds(requirement.bounds());
          });
      writeList(
          tree.branches(),
          branch -> {
            output.writeVarLong(branch.predicate());
            writeTree(branch.tree());
          });
      numbersByTree.put(tree, numbersByTree.size() + 1);
    }

    /** Most arrays are sorted, so they are written as differences. */
    private void writeIds(long[] ids) {
      output.writeVarLong(ids.length);
      for (int index = 0; index < ids.length; index++) {
        output.writeSignedVarLong(ids[index] - (index == 0 ? 0 : ids[index - 1]));
      }
    }

    private <T> void writeList(List<T> elements, Consumer<T> writeElement) {
      output.writeVarLong(elements.size());
      elements.forEach(writeElement);
    }
  }

  private static final class Reader {
    private final ByteReader input;
    private final List<FetchTree> trees = new ArrayList<>();

    Reader(ByteReader input) {
      this.input = input;
    }

    RootRequest readRootRequest() {
      return new RootRequest(ADDRESS.decode(input.readBytes()), readRequest());
    }

    Request readRequest() {
      return new Request(
          readList(this::readTask),
          new Options(input.readByte() != 0, (int) input.readVarLong(), (int) input.readVarLong()));
    }

    Reply readReply() {
      return new Reply(
          readList(() -> new Level(readOrder(), readIds(), readIds(), PageCodecs.readPage(input))),
          readList(() ->
              new Announcement(
                  input.readSignedVarLong(), input.readSignedVarLong(), readRequest())),
          readList(this::readTask),
          PageCodecs.readAttachment(input),
          (int) input.readVarLong());
    }

    private Task readTask() {
      return new Task(readTree(), readIds(), readIds());
    }

    private FetchTree readTree() {
      int number = (int) input.readVarLong();
      if (number != NEW_TREE) {
        return trees.get(number - 1);
      }
      FetchTree tree =
          new FetchTree(
              readOrder(),
              new Star(readIds(), readIds(), input.readByte() != 0),
              readList(() -> new FetchTree.Requirement(input.readVarLong(), readIds())),
              readList(() -> new FetchTree.Branch(input.readVarLong(), readTree())));
      trees.add(tree);
      return tree;
    }

    private IndexOrder readOrder() {
      return ORDERS.get(input.readByte());
    }

    private long[] readIds() {
      long[] ids = new long[input.readCount(1)];
      for (int index = 0; index < ids.length; index++) {
        ids[index] = input.readSignedVarLong() + (index == 0 ? 0 : ids[index - 1]);
      }
      return ids;
    }

    private <T> List<T> readList(Supplier<T> readElement) {
      return PageCodecs.readList(input, readElement);
    }
  }
}
