package crc32c

// Residue is the checksum of any bytes that end with the little-endian checksum of those before.
const Residue = 0x48674bc7
