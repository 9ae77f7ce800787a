package com.example.stock;

import io.crashpoint.target.workload.ServiceClient;
import io.crashpoint.target.workload.ServiceState;
import io.crashpoint.target.workload.ServiceWorkload;
import java.nio.file.Path;

/**
 * Clients reserve and release the items of a stock. A command is "CLIENT SEQUENCE AMOUNT", and a
 * query is "CLIENT". Each returns how many items that client holds.
 */
public final class StockWorkload implements ServiceWorkload {
  @Override
  public String getName() {
    return "stock";
  }

  @Override
  public ServiceClient createClient(long clientId) {
    return new StockClient(clientId);
  }

  @Override
  public ServiceState openState(Path directory) {
    return new Stock();
  }
}
