/**
 * The adapter of a whole Apache ZooKeeper server, which starts from {@code zoo.cfg} and talks
 * through its own sockets.
 *
 * <p>A command is a sequential znode, and its index is the zxid that created it. Node A is {@code
 * server.1}.
 */
@NullMarked
package io.crashpoint.targets.zookeeper;

import org.jspecify.annotations.NullMarked;
