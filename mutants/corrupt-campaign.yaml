# Generated scenarios in which a power loss may also damage synced bytes.
version: 1
disk: {model: corrupt}
