//! Stories about real processes, sockets and folders. One binary, so that it is linked once.

mod bad_input;
mod bank;
mod commands;
mod contained;
mod crashes;
mod damage;
mod demo;
mod drills;
mod fixture;
mod growth;
mod history;
mod hostile;
mod large;
mod login;
mod operating;
mod oracles;
mod privileges;
mod protocol;
mod quillpay;
mod rolling;
mod scripts;
mod security;
mod splits;
mod sql;
mod tools;
mod twins;
