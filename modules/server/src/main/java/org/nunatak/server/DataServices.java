package org.nunatak.server;

import com.google.common.io.Closer;
import java.io.IOException;
import java.util.List;
import org.nunatak.admin.AdminService;
import org.nunatak.gateway.Gateway;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.node.Node;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.MemoryBudget;
import org.nunatak.server.files.DataDirectory;
import org.nunatak.server.http.Routes;
import org.nunatak.server.monitoring.RunningRequests;
import org.nunatak.server.monitoring.StatusReport;
import org.nunatak.server.settings.SharedSettings;

/** The query, update, load and administration services of one node, and their routes. */
final class DataServices implements AutoCloseable {
  private final Closer closer = Closer.create();

  DataServices(
      Node node,
      SharedSettings settings,
      MemoryBudget budget,
      DataDirectory dataDirectory,
      RunningRequests runningRequests,
      Routes routes)
      throws IOException {
    Gateway gateway = node.getGateway();
    BulkWriters bulkWriters =
        new BulkWriters(
            gateway,
            new FileDisk(dataDirectory.createScratchDirectory("load")),
            budget.getPool(MemoryBudget.Share.LOADS));
    closer.register(bulkWriters::close);

    AdminService adminService = new AdminService(gateway, bulkWriters);
    closer.register(adminService::close);
    new AdminRoutes(adminService).addTo(routes);
  }

  List<StatusReport.LoadReport> listLoads() {
    return List.of();
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }
}
