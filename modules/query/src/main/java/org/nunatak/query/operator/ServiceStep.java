package org.nunatak.query.operator;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.binding.BindingBuilder;
import org.apache.jena.sparql.engine.binding.BindingFactory;
import org.nunatak.expression.QueryTerms;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Lane;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.KeyGroups;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Joins rows with the solutions of a remote endpoint, to which it sends their bound values. */
public final class ServiceStep extends Step {
  private static final int MAX_INPUT_ROW_COUNT = 512;

  private final Pattern.Service service;

  public ServiceStep(Pattern.Service service) {
    this.service = service;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return demand.addSlots(service.scope().possible());
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "Service " + formatOperand.apply(service.endpoint());
  }

  @Override
  protected Operator createOperator(Lane lane, Operator next) {
    BatchWriter writer = new BatchWriter(lane, getLiveSlots(), next);
    return batch -> {
      int endpoint = service.endpoint();
      long[][] keys =
          Operands.isVariable(endpoint) ? new long[][] {batch.getColumn(endpoint)} : new long[0][];
      KeyGroups groups = new KeyGroups();
      groups.groupRows(keys, batch.getRowCount());
      for (int group = 0; group < groups.getGroupCount(); group++) {
        int end = groups.getGroupEnd(group);
        for (int start = groups.getGroupStart(group); start < end; start += MAX_INPUT_ROW_COUNT) {
          int[] rows =
              Arrays.copyOfRange(
                  groups.getSortedRows(), start, Math.min(end, start + MAX_INPUT_ROW_COUNT));
          if (!joinRows(lane, batch.selectRows(rows, rows.length), writer)) {
            return false;
          }
        }
      }
      return true;
    };
  }

  private boolean joinRows(Lane lane, Batch batch, BatchWriter writer) {
    int[] slots = service.slots();
    Execution execution = lane.getExecution();
    JoinTable table = new JoinTable(execution.getMemory(), slots, slots.length, 0);
    Batch results = execution.createBatch();
    for (List<Binding> part : Lists.partition(callService(lane, batch), Batch.MAX_ROW_COUNT)) {
      for (int i = 0; i < slots.length; i++) {
        int column = i;
        List<Node> nodes =
            part.stream().map(row -> row.get(service.variables().get(column))).toList();
        long[] boundIds =
            execution.getTerms().resolveNodes(nodes.stream().filter(Objects::nonNull).toList());
        long[] ids = new long[nodes.size()];
        for (int row = 0, index = 0; row < ids.length; row++) {
          ids[row] = nodes.get(row) == null ? 0 : boundIds[index++];
        }
        results.setColumn(slots[i], ids);
      }
      results.setRowCount(part.size());
      table.addRows(results);
    }
    return new JoinProbe(lane, table, writer, null, false).pushBatch(batch);
  }

  private List<Binding> callService(Lane lane, Batch batch) {
    QueryTerms terms = lane.getBindings().terms();
    long endpoint =
        Operands.isVariable(service.endpoint())
            ? batch.getColumn(service.endpoint())[0]
            : lane.getBindings().getConstant(service.endpoint());
    try {
      if (!TermIds.isIri(endpoint)) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            "the SERVICE endpoint " + service.op().getService() + " is not bound to an IRI");
      }
      return lane.getExecution()
          .getServiceCaller()
          .callService(terms.getNode(endpoint), service.op(), createInputs(terms, batch));
    } catch (StoreException e) {
      terms.getDeadline().checkActive();
      if (!service.op().getSilent()) {
        throw e;
      }
      return List.of(BindingFactory.empty());
    }
  }

  /** Sends only the variables that every row binds, so that each solution matches one input. */
  private List<Binding> createInputs(QueryTerms terms, Batch batch) {
    int rowCount = batch.getRowCount();
    List<BindingBuilder> inputs = Stream.generate(Binding::builder).limit(rowCount).toList();
    for (int i = 0; i < service.slots().length; i++) {
      long[] ids = batch.getColumn(service.slots()[i]);
      if (Arrays.stream(ids, 0, rowCount).allMatch(id -> id != 0 && !TermIds.isBlank(id))) {
        TermBatch values = terms.getTerms(ids, rowCount);
        for (int row = 0; row < rowCount; row++) {
          inputs.get(row).add(service.variables().get(i), values.getNode(row));
        }
      }
    }
    return inputs.stream().map(BindingBuilder::build).distinct().toList();
  }
}
