mod cluster;
mod fair;
mod kit;
