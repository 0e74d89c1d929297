mod cluster;
mod kit;
